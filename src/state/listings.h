#pragma once

#include <vector>

#include "state/machine.h"
#include "state/tables.h"

// What operators see of sessions and locks, a bounded part at a time. Machine's calls describe each.
namespace larch::state {

std::vector<SessionInfo> list_sessions(const Tables& tables, SessionId after, size_t most);
LockPage list_locks(const Tables& tables, const Key& root, const Key& after, size_t most);
std::vector<LockInfo> list_oldest_locks(const Tables& tables, size_t most);

}  // namespace larch::state
