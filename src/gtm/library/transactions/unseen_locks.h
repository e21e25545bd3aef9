#pragma once

#include <set>
#include <vector>

#include "gtm/library/process.h"

namespace larch::gtm {

// Names that a transaction holds, though its program has unlocked them after a write. The next holder must
// see that write, so they last to the commit. A wait for a lock could then close a cycle that the program
// would never have made, so they are given back first. They then stay so, as on a file: a commit takes no
// lock. It only lets a brief holder finish first, who on a file would have been done in microseconds.
class UnseenLocks {
 public:
  explicit UnseenLocks(Process& process) : process_(process) {}

  // For the program's own command, as Process::lock.
  Result lock(const std::vector<Key>& names, const LockWait& wait);
  // Takes over the program's last holds. Returns those that it has no need of, or no room for.
  std::vector<Key> keep_until_commit(std::vector<Key> names);

  // For anything but a lock. It gives them back once the program has been at it long.
  void before_wait();
  void before_waiting_again();  // In the engine's system call.
  void give_back();
  void end_try();
  // What the commit should find free.
  std::vector<Key> given_back() const { return {given_back_.begin(), given_back_.end()}; }

 private:
  Process& process_;
  std::set<Key> held_;
  std::set<Key> given_back_;
  Instant first_wait_ = kNever;  // With those.
  std::set<Key> refused_;        // The first name of each command that was.
};

}  // namespace larch::gtm
