#pragma once

#include <limits>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "admin/client.h"
#include "admin/table.h"
#include "state/machine.h"

// Who is connected, and who holds what.
namespace larch::admin {

using Locks = std::vector<state::LockInfo>;

// Their pages are of different instants, but what stays throughout is listed once.
Locks fetch_locks(Client& client, const std::string& reference);  // In M syntax, or empty for every lock.
std::string fetch_sessions(Client& client);                       // A JSON array.
std::string locks_as_json(const Locks& locks);

// Oldest first.
std::string format_locks(const Locks& locks, size_t most = std::numeric_limits<size_t>::max());
std::string format_oldest_locks(Client& client, ServerId leader, size_t most);
std::string format_sessions(const std::string& sessions, size_t most = SIZE_MAX);  // From with_efforts().
Row with_headings_of_rates(Row row);
void add_rates(const nlohmann::json& rates, Row& row);

// Refuses the session's renewals. Its locks end with its lease.
void end_session(Client& client, SessionId session);

}  // namespace larch::admin
