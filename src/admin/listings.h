#pragma once

#include <limits>
#include <string>

#include "admin/client.h"

// Who is connected, and who holds what.
namespace larch::admin {

// Both return a JSON array. `reference` is in M syntax, or empty for every lock.
std::string fetch_locks(Client& client, const std::string& reference);
std::string fetch_sessions(Client& client);

// Oldest first.
std::string format_locks(const std::string& locks, size_t most = std::numeric_limits<size_t>::max());
std::string format_oldest_locks(Client& client, ServerId leader, size_t most);
std::string format_sessions(const std::string& sessions);

// Refuses the session's renewals. Its locks end with its lease.
void end_session(Client& client, SessionId session);

}  // namespace larch::admin
