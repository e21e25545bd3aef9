#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// A long wait for a lock ends an awaited transaction's turn. Its rivals then all run at once, and wait for
// each other's locks. If that outlasts a leader, none commits, and so on for as long as leaders change.
// So those that have lost in that way go in single file, behind a lock, which outlives a leader as no claim
// does. Only speed depends on it. journal/failovers-under-contention.md has the figures.
class SingleFile {
 public:
  explicit SingleFile(Process& process) : process_(process) {}

  void want() { is_wanted_ = true; }
  void join_if_wanted(bool has_other_locks);  // It may give up.
  void leave();

 private:
  Process& process_;
  bool is_wanted_ = false;
  bool has_lock_ = false;
};

}  // namespace larch::gtm
