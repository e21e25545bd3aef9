#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "gtm/library/process.h"

namespace larch::gtm {

// How a LOCK waits for a holder, once a run has found its names taken. It waits in the lock table, inside its
// own command and with no checkpoint. So it has one deadline, and signals act on it as on a file.
// A run that would free the names again waits only for a berth, and its command is then tried in a new run.
//
// Invariant: a berth lasts only until that run has ended, or the command has been left.
class LockWaits {
 public:
  enum class For : uint8_t { lock, berth };

  explicit LockWaits(Process& process) : process_(process) {}

  void expect(const std::vector<Key>& names, For what) { next_ = {names, what, kNever}; }
  // One that has just timed out will probably be made again. That needs no run to find its names taken.
  bool expects_repeat() const { return next_ && next_->until != kNever && BootClock::now() < next_->until; }
  bool is_repeat(const std::vector<Key>& names) const { return expects_repeat() && next_->names == names; }
  void forget() { next_.reset(); }

  // Outside runs and transactions. None: it has a berth, and the command is to be made again.
  std::optional<Result> wait(const std::vector<Key>& names, const LockWait& wait);
  const Key& berth() const { return berth_; }  // Its first name, or empty.
  bool take_new_berth() {
    return std::exchange(is_berth_new_, false) && !berth_.empty();
  }                                   // Each gets one run.
  void on_granted() { berth_ = {}; }  // Which has ended it.
  void give_back();

 private:
  struct Next {
    std::vector<Key> names;
    For what = For::lock;
    Instant until;  // After a timeout.
  };

  Process& process_;
  std::optional<Next> next_;
  Key berth_;
  bool is_berth_new_ = false;
};

}  // namespace larch::gtm
