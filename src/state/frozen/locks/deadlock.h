#pragma once

#include <vector>

#include "state/frozen/locks/lock_index.h"

// Only a new wait can close a cycle: a session that is granted a lock waits for nobody, and what one waiter
// has against another doesn't change while both wait. So these look at one wait, before it is added.
namespace larch::state::old {

// Counts the index's steps and looks from its making on.
class Search {
 public:
  Search(const LockIndex& index, uint64_t most_steps)
      : index_(index), before_(index.steps() + index.looks()), most_steps_(most_steps) {}
  uint64_t steps() const { return index_.steps() + index_.looks() - before_; }
  bool gives_up() const { return steps() > most_steps_; }

 private:
  const LockIndex& index_;
  uint64_t before_;
  uint64_t most_steps_;
};

// The commonest case, and the quickest to tell. False also if the session has many locks.
bool keeps_nobody_waiting(const LockIndex& index, SessionId session);
// Whether the waits for its locks have at most this many names in all. False also if the search gives up.
bool keeps_few_names_waiting(const LockIndex& index, SessionId session, size_t most, const Search& search);

// False if about this many steps show that it closes no cycle of either kind.
bool needs_longer_search(const LockIndex& index, const Wait& wait, size_t steps);

// Whether `wait` would complete a ring of sessions that each wait for a lock that the next one holds.
bool closes_cycle_of_holders(const LockIndex& index, const Wait& wait);

// Each search goes over all the waits, so one at a time is slow when there are many cycles.
enum class Yielders { one, many };

// For a wait that closes no cycle of holders. If it closes cycles through queue order, returns some waits on
// those cycles, or `wait` alone, that are there only because they let an earlier one go first.
std::vector<Wait*> yielders_on_cycles(const LockIndex& index, Wait& wait, Yielders how_many);

}  // namespace larch::state::old
