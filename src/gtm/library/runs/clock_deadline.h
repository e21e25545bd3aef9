#pragma once

#include <algorithm>

#include "base/time.h"

namespace larch::gtm {

// An awaited write is visible by any time that the program reads after it. A run's is not, so such a reading
// makes the run due early. journal/clock-after-a-write.md shows why no more can be done.
class ClockDeadline {
 public:
  // For $ZUT and $ZHOROLOG. The extra commits cost a job at most a quarter of its time.
  void on_exact_reading(Instant now, Duration trip) {
    due_ = std::min(due_, now + std::max<Duration>(4 * lead(trip), 10ms));
  }

  // $HOROLOG shows nothing if the run applies within the same second. This gives how long to wait before the
  // reading, if too little of that second is left.
  Duration before_reading_seconds(Instant now, Duration wall_clock, Duration trip) {
    const Duration left = 1s - wall_clock % 1s;
    const bool waits = left < 2 * lead(trip) && due_ == kNever;
    due_ = std::min(due_, now + left + (waits ? 1s : 0s) - lead(trip));
    return waits ? left : 0s;
  }

  Instant due() const { return due_; }

 private:
  static Duration lead(Duration trip) { return std::clamp<Duration>(trip, 1ms, 12ms); }

  Instant due_ = kNever;
};

}  // namespace larch::gtm
