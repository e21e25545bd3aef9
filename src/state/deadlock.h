#pragma once

#include "state/lock_index.h"

// Only a new wait can close a cycle: a session that is granted a lock waits for nobody, and what one waiter
// has against another doesn't change while both wait. So these look at one wait, before it is added.
namespace larch::state {

// Whether `wait` would complete a ring of sessions that each wait for a lock that the next one holds.
bool closes_cycle_of_holders(const LockIndex& index, const Wait& wait);

// For a wait that closes no cycle of holders. If it closes a cycle through queue order, returns a wait on
// that cycle, perhaps `wait` itself, that is there only because it lets an earlier one go first.
Wait* yielder_on_cycle(const LockIndex& index, Wait& wait);

}  // namespace larch::state
