#pragma once

#include <utility>

#include "base/time.h"

namespace larch::gtm {

// A long wait for a lock ends an awaited transaction's turn. Its rivals then all run at once, and wait for
// each other's locks. If that outlasts a leader, none commits, and so on for as long as leaders change.
// So one that has lost in that way rests for a random time, and gives way at its next few long waits.
// It lasts for one transaction. journal/failovers-under-contention.md has the figures.
class Crowding {
 public:
  static constexpr Duration kLongestRest = 8s;

  void begin_try() {
    long_waits_ = 0;
    has_just_waited_ = false;
  }
  void on_lock(Duration took) {
    if (took < kLongWait) return;
    ++long_waits_;
    has_just_waited_ = true;
  }
  bool take_long_wait() { return std::exchange(has_just_waited_, false); }
  // After such a wait. If so, the try must be lost.
  bool gives_way() {
    if (times_to_give_way_ == 0) return false;
    --times_to_give_way_;
    owes_rest_ = true;
    return true;
  }
  // To no rival's commit. It comes before begin_try().
  void on_lost_to_nobody() {
    if (owes_rest_ || long_waits_ < kWaitsInCrowd) return;
    times_to_give_way_ = kTimesToGiveWay;
    owes_rest_ = true;
  }
  // Before the next claim. The clock's last digits serve for chance.
  Duration take_rest(Instant now) {
    return std::exchange(owes_rest_, false) ? now.time_since_epoch() % 1ms * (kLongestRest / 1ms) : 0s;
  }

 private:
  static constexpr Duration kLongWait = 300ms;
  static constexpr int kWaitsInCrowd = 2;  // One may be for a user.
  static constexpr int kTimesToGiveWay = 3;

  int long_waits_ = 0;
  bool has_just_waited_ = false;
  int times_to_give_way_ = 0;
  bool owes_rest_ = false;
};

}  // namespace larch::gtm
