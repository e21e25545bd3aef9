#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace larch::wire {

// What a link has delivered in the last half second.
class RecentBytes {
 public:
  void add(Instant now, size_t bytes);
  void forget_old(Instant now);
  size_t total() const { return total_; }

 private:
  std::deque<std::pair<Instant, size_t>> deliveries_;
  size_t total_ = 0;
};

// How many bytes of small messages may be on their way: a fixed amount, and as much again as has lately
// arrived. A renewal so waits behind about a second of them at 1 Mbit/s, while a fast link is hardly held
// back. A PieceWindow would not do, since a steady trickle of prompt acknowledgements widens it.
class Allowance {
 public:
  explicit Allowance(size_t least_bytes) : least_(least_bytes) {}

  bool is_open() const { return on_the_way_ < std::min(least_ + delivered_.total(), most_); }
  // It grows no further than this.
  void limit_to(size_t bytes) { most_ = bytes; }
  // Returns whether a mark must follow, to ask for an acknowledgement.
  bool on_sent(size_t bytes);
  // Of the oldest mark. False if there is none.
  bool on_acknowledged(Instant now);
  void forget_old(Instant now) { delivered_.forget_old(now); }
  size_t delivered() const { return delivered_.total(); }

 private:
  const size_t least_;
  size_t most_ = SIZE_MAX;
  size_t on_the_way_ = 0;
  size_t unmarked_ = 0;
  std::deque<size_t> marks_;  // The bytes that each covers.
  RecentBytes delivered_;
};

}  // namespace larch::wire
