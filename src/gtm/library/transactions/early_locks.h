#pragma once

#include <set>
#include <vector>

#include "gtm/library/process.h"

namespace larch::gtm {

// A transaction loses its turn if it waits for a lock, since the holder may need to write. So a later try
// first takes all the names that earlier ones did. The program knows nothing of these holds.
class EarlyLocks {
 public:
  explicit EarlyLocks(Process& process) : process_(process) {}

  void note(const std::vector<Key>& names) {
    for (const Key& name : names) {
      if (wanted_.size() < kMaxLockNames) wanted_.insert(name);
    }
  }

  // It does without them if they stay busy.
  void take() {
    if (wanted_.empty()) return;
    std::vector<Key> names(wanted_.begin(), wanted_.end());
    const LockWait wait{[last = BootClock::now() + kPatience] { return BootClock::now() >= last; }};
    if (process_.lock(names, LockMode::exclusive, wait).ok()) held_ = std::move(names);
  }

  void give_back() {
    if (!held_.empty() && !process_.is_exiting()) process_.give_back(std::exchange(held_, {}));
  }

  void end() {
    give_back();
    wanted_.clear();
  }

 private:
  static constexpr Duration kPatience = 2s;

  Process& process_;
  std::set<Key> wanted_;
  std::vector<Key> held_;
};

}  // namespace larch::gtm
