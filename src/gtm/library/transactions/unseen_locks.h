#pragma once

#include <set>
#include <vector>

#include "gtm/library/process.h"

namespace larch::gtm {

// Names that a transaction holds, though its program has unlocked them after a write or held output. The next
// holder must see that, so they last to the commit. They are given back only if the program may be waiting
// for somebody who needs one. Invariant: a commit applies only while its session holds them all.
class UnseenLocks {
 public:
  explicit UnseenLocks(Process& process) : process_(process) {}

  // For the program's own command, as Process::lock. With `may_lose`, a conflict would cost only a restart.
  Result lock(const std::vector<Key>& names, const LockWait& wait, bool may_lose,
              const std::function<void()>& before_giving_back);
  // Takes over the program's last holds. Returns those that it has no need of, or no room for.
  std::vector<Key> keep_until_commit(std::vector<Key> names);

  // For anything but a lock. It gives them back once the program has been at it long.
  void before_wait();
  void before_waiting_again();  // In the engine's system call.
  void give_back();
  // Before a commit. False if another session keeps one, which may be waiting for that commit.
  bool take_back(size_t program_holds);
  bool needs_ancestors() const { return needs_ancestors_; }
  void end_try();

 private:
  void note_given_back(const Key& name);
  void make_room(size_t program_holds);
  Result ask_outside_line(const std::vector<Key>& names, const LockWait& wait);

  Process& process_;
  std::set<Key> held_;
  std::set<Key> given_back_;  // Or their ancestors, if they are too many to hold.
  bool needs_ancestors_ = false;
  Instant first_wait_ = kNever;     // Since it has held some.
  Instant first_refusal_ = kNever;  // Of a lock call, likewise.
};

}  // namespace larch::gtm
