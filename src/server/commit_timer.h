#pragma once

#include <algorithm>
#include <utility>

#include "base/id.h"
#include "base/time.h"

namespace larch::server {

// Times one entry after another, from the log to its commit. A machine can't see the queues of its own link,
// but its commits wait in them.
class CommitTimer {
 public:
  struct Period {
    Duration mean{};
    Duration least{};  // Of this period and recent ones.
  };

  void poll(Instant now, Index last, Index committed) {
    if (timed_ && committed >= timed_) {
      sum_ += now - began_;
      least_ = std::min(least_, now - began_);
      ++count_;
      timed_ = {};
    }
    if (!timed_ && last > std::max(committed, last_seen_)) {
      timed_ = last;
      began_ = now;
    }
    last_seen_ = last;
  }

  Period end_period() {
    const Period ended{std::exchange(sum_, {}) / std::max(std::exchange(count_, 0), 1), least_};
    least_ = std::min(least_ + least_ / kPeriodsToForget, kLongest);  // The nearest follower may have gone.
    return ended;
  }

 private:
  static constexpr int kPeriodsToForget = 128;
  static constexpr Duration kLongest = 1s;

  Index last_seen_;
  Index timed_;
  Instant began_;
  Duration sum_{};
  int count_ = 0;
  Duration least_ = kLongest;
};

}  // namespace larch::server
