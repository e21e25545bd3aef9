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
  static constexpr Duration kWindow = 100ms;
  static constexpr Duration kTolerated = 4ms;  // In one window.

  bool is_on(Instant now) const { return now < until_.load(); }
  void on_disk_read(Instant now) { until_ = now + kHold; }
  // The applying thread's call.
  void on_time_reading(Instant now, Duration spent) {
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      spent_ = {};
    }
    if ((spent_ += spent) > kTolerated) until_ = now + kHold;
  }

 private:
  std::atomic<Instant> until_{};
  Instant window_end_;
  Duration spent_{};
};

}  // namespace larch::server
