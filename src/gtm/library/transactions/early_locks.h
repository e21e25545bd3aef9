#pragma once

#include <set>
#include <vector>

#include "gtm/library/process.h"

namespace larch::gtm {

// Others may write while a transaction waits for a lock, since the holder may need to. So its fourth try
// first takes the names that the two before it both did. The program knows nothing of these holds.
class EarlyLocks {
 public:
  explicit EarlyLocks(Process& process) : process_(process) {}

  // For the program's own command, as Process::lock.
  Result lock(const std::vector<Key>& names, const LockWait& wait);
  void on_restart();
  bool take_if_free();
  void take();  // It does without them if they stay busy.
  void give_back();
  void end();

 private:
  Process& process_;
  std::set<Key> this_try_;
  std::set<Key> last_try_;
  std::vector<Key> wanted_;
  std::vector<Key> held_;
};

}  // namespace larch::gtm
