#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace larch::agent {

// How many bytes that nobody has asked for may be on their way to an agent. Whatever else it awaits queues
// behind them, so the window halves each round trip while they keep coming late, as on a thin link or at a
// busy disk. Otherwise it doubles while it is used.
class AheadWindow {
 public:
  // The bytes are only expected. A fetch brings at most so many times as much, and leaves the rest to a miss.
  static constexpr size_t kMostOverrun = 4;

  size_t size() const { return size_; }
  bool has_room(size_t bytes) const { return in_flight_ == 0 || in_flight_ + bytes <= size_; }
  void on_asked(size_t bytes) { in_flight_ += bytes; }
  // Of any fetch, so that a queue which these have made is not taken for distance.
  void on_round_trip(Duration took) { quickest_ = std::min(quickest_, took); }
  void on_answered(Instant now, size_t bytes, Duration took) {
    if (took - quickest_ <= kMostDelay) {
      late_since_ = kNever;
      if (2 * in_flight_ >= size_) size_ = std::min(size_ + 2 * bytes, kLargest);
    } else if (late_since_ = std::min(late_since_, now); now - late_since_ > kLongestHiccup) {
      size_ = std::max(size_, kSmallest + bytes / 2) - bytes / 2;
    }
    in_flight_ -= bytes;
  }

 private:
  static constexpr Duration kMostDelay = 10ms;
  static constexpr Duration kLongestHiccup = 100ms;
  static constexpr size_t kSmallest = 32 << 10;  // What one step to the next record fetches anyway.
  static constexpr size_t kLargest = 512 << 10;

  size_t size_ = kSmallest;
  size_t in_flight_ = 0;
  Instant late_since_ = kNever;
  Duration quickest_ = Duration::max();
};

}  // namespace larch::agent
