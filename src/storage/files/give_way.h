#pragma once

#include <algorithm>
#include <thread>

#include "base/time.h"

namespace larch::storage {

// Lets a long scan give way to other threads. Linux often wakes a thread on a busy core although others are
// idle, and there it would wait some milliseconds for the scan's turn to end.
class GiveWay {
 public:
  // The scan then runs for at least as long as it waited, so a crowded machine doesn't starve it.
  void after_step() {
    if (++steps_ % kStepsPerLook != 0) return;
    const Instant before = BootClock::now();
    if (before < next_) return;
    std::this_thread::yield();
    const Instant now = BootClock::now();
    next_ = now + std::max<Duration>(kLeastTurn, now - before);
  }

 private:
  static constexpr unsigned kStepsPerLook = 64;
  static constexpr Duration kLeastTurn = 50us;

  unsigned steps_ = 0;
  Instant next_;
};

}  // namespace larch::storage
