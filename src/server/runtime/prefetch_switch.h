#pragma once

#include <atomic>

#include "base/time.h"

namespace larch::server {

// Whether entries are read ahead of the applying thread. While its own reads cost it little, that would only
// add wake-ups. Prefetching hides the need for it, so it lapses now and then to see whether it is still
// wanted.
class PrefetchSwitch {
 public:
  static constexpr Duration kHold = 10s;
  static constexpr Duration kWindow = 1s;
  // It goes on once one window has more than both.
  static constexpr Duration kToleratedApplying = 200ms;
  static constexpr Duration kToleratedReading = 25ms;

  bool is_on(Instant now) const { return now < until_.load(); }
  void on_disk_read(Instant now) { until_ = now + kHold; }
  // The applying thread's call.
  void on_applied(Instant now, Duration took, Duration of_that_reading) {
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      applying_ = reading_ = {};
    }
    applying_ += took;
    reading_ += of_that_reading;
    if (applying_ > kToleratedApplying && reading_ > kToleratedReading) until_ = now + kHold;
  }

 private:
  std::atomic<Instant> until_{};
  Instant window_end_;
  Duration applying_{};
  Duration reading_{};
};

}  // namespace larch::server
