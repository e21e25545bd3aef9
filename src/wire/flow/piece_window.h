#pragma once

#include <cstddef>
#include <deque>

#include "base/time.h"

namespace larch::wire {

// How many bytes of large messages may be on their way. TCP alone would fill every buffer along a thin link,
// and a small message would wait behind all of that. So the window follows the delay of acknowledgements, and
// keeps the queue near 20 ms, or half of the round trip if that is more.
class PieceWindow {
 public:
  explicit PieceWindow(size_t least_bytes) : least_(least_bytes), size_(4 * least_bytes) {}

  bool is_open() const { return on_the_way_ < size_; }
  // It grows no further than this.
  void limit_to(size_t bytes) { most_ = bytes; }
  // Returns whether the piece must ask for an acknowledgement. `to_follow` is all that still waits.
  bool on_sent(Instant now, size_t bytes, size_t to_follow);
  // Of the oldest piece that asked. Returns the bytes that this covers, or zero if none has asked.
  size_t on_acknowledged(Instant now);

 private:
  struct Mark {
    Instant sent;
    size_t bytes = 0;       // Since the mark before.
    size_t on_the_way = 0;  // Just after it was sent.
  };

  void adjust(Instant now, Duration trip, size_t on_the_way);

  const size_t least_;
  size_t most_ = 16 << 20;
  size_t size_;
  size_t on_the_way_ = 0;
  size_t unmarked_ = 0;
  std::deque<Mark> marks_;
  Instant last_sent_;
  Duration least_trip_ = Duration::max();
  Instant late_since_ = kNever;  // Every acknowledgement since then has been late,
  Duration least_late_trip_{};   // and none quicker than this.
};

}  // namespace larch::wire
