#pragma once

#include <algorithm>
#include <utility>

#include "base/id.h"
#include "base/time.h"

namespace larch::server {

inline constexpr Duration kTimingPeriod = 200ms;

// The shortest of some waits. It creeps up in each period, since the nearest peer may have gone.
class RecentLeast {
 public:
  void add(Duration wait) { least_ = std::min(least_, wait); }
  void end_period() { least_ = std::min(least_ + least_ / kPeriodsToForget, kLongest); }
  Duration get() const { return least_; }

 private:
  static constexpr int kPeriodsToForget = 128;
  static constexpr Duration kLongest = 1s;

  Duration least_ = kLongest;
};

// Times one entry after another, from the log to its commit. A machine can't see the queues of its own link,
// but its commits wait in them.
class CommitTimer {
 public:
  explicit CommitTimer(Instant now) : period_start_(now) {}

  void poll(Instant now, Index last, Index committed) {
    if (timed_ && committed >= timed_) {
      sum_ += now - began_;
      least_.add(now - began_);
      quickest_ = std::min(quickest_, now - began_);
      ++count_;
      timed_ = {};
    }
    if (!timed_ && last > std::max(committed, last_seen_)) {
      timed_ = last;
      began_ = now;
    }
    last_seen_ = last;
    if (now < period_start_ + kTimingPeriod) return;
    period_start_ = now;
    floor_ = count_ == 0 ? Duration{} : std::exchange(quickest_, Duration::max());
    mean_ = std::exchange(sum_, {}) / std::max(std::exchange(count_, 0), 1);
    least_.end_period();
  }

  Duration mean() const { return mean_; }  // These two of the last period.
  Duration floor() const { return floor_; }
  Duration least() const { return least_.get(); }

 private:
  Instant period_start_;
  Index last_seen_;
  Index timed_;
  Instant began_;
  Duration sum_{};
  int count_ = 0;
  Duration quickest_ = Duration::max();
  Duration mean_{};
  Duration floor_{};
  RecentLeast least_;
};

}  // namespace larch::server
