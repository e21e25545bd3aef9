#pragma once

#include <vector>

#include "state/lock_index.h"

// Only a new wait can close a cycle: a session that is granted a lock waits for nobody, and what one waiter
// has against another doesn't change while both wait. So these look at one wait, before it is added.
namespace larch::state {

// The commonest case, and the quickest to tell. False also if the session has many locks.
bool keeps_nobody_waiting(const LockIndex& index, SessionId session);
bool has_wait_ahead(const LockIndex& index, const Wait& wait);

// False if about this many steps show that it closes no cycle of either kind.
bool needs_longer_search(const LockIndex& index, const Wait& wait, size_t steps);

// Whether `wait` would complete a ring of sessions that each wait for a lock that the next one holds.
bool closes_cycle_of_holders(const LockIndex& index, const Wait& wait);

// Each search goes over all the waits, so one at a time is slow when there are many cycles.
enum class Yielders { one, many };

// For a wait that closes no cycle of holders. If it closes cycles through queue order, returns some waits on
// those cycles, or `wait` alone, that are there only because they let an earlier one go first.
std::vector<Wait*> yielders_on_cycles(const LockIndex& index, Wait& wait, Yielders how_many);

}  // namespace larch::state
