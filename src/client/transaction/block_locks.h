#pragma once

#include <map>
#include <optional>
#include <vector>

#include "wire/commands.h"

namespace larch::client {

// The lock calls of a block. A lock is held from its grant. An unlock waits for the block's end, or the next
// holder would miss its writes. Undoing gives back the locks, and forgets the unlocks.
// Each call that returns unlocks leaves the sending of them to its caller.
class BlockLocks {
 public:
  struct Mark {
    size_t taken = 0;
    size_t unlocked = 0;
  };

  // False if the block has unlocked one of the names beyond its own locks. That unlock might free this one.
  bool may_take(const Lock& lock) const;
  void on_granted(const Lock& lock);
  void unlock(const Unlock& unlock);
  // The end of a lock's scope, which happens whatever is undone. It passes over what undoing has given back.
  void give_back(const Unlock& unlock);

  Mark mark() const { return {taken_.size(), unlocked_.size()}; }
  std::vector<Unlock> undo(Mark mark);
  std::vector<Unlock> take_certain();  // Those that are due however the block ends. It leaves no mark valid.
  std::vector<Unlock> take_committed();

 private:
  using Hold = std::pair<LockMode, Key>;
  using Counts = std::map<Hold, int64_t>;

  static std::vector<Unlock> unlocks_of(const Counts& counts);

  std::vector<std::optional<Hold>> taken_;  // None once it is given back.
  std::vector<Hold> unlocked_;
  Counts balance_;  // Of those two.
  Counts given_back_;
  Counts undone_;
};

}  // namespace larch::client
