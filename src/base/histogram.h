#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace larch {

// Counts waits in buckets at most 1/32 as wide as their values. Merging loses nothing.
class Histogram {
 public:
  void record(Duration wait) {
    add(bucket_of(static_cast<uint64_t>(std::max<int64_t>(wait.count(), 0))), 1);
    longest_ = std::max(longest_, wait);
  }
  void merge(const Histogram& other);

  bool empty() const { return counts_.empty(); }
  // Without those that share a bucket with a longer wait than `most`.
  uint64_t count(Duration most = Duration::max()) const;
  double seconds() const;  // Of all waits together, as if each were in the middle of its bucket.
  Duration longest() const { return longest_; }
  // Rounded up to the end of its bucket. Zero if nothing was recorded.
  Duration percentile(double percent) const;

  // The longest wait in nanoseconds, then each bucket in use followed by its count. Each dropped bit doubles
  // the buckets' width, and rounds waits up.
  std::vector<uint64_t> packed(unsigned dropped_bits = 0) const;
  static Histogram unpack(const std::vector<uint64_t>& packed);  // Throws std::runtime_error.

 private:
  static constexpr unsigned kFractionBits = 5;

  static size_t bucket_of(uint64_t nanoseconds) {
    const auto shift = static_cast<unsigned>(std::bit_width(nanoseconds >> (kFractionBits + 1)));
    return (size_t{shift} << kFractionBits) + (nanoseconds >> shift);
  }
  static Duration end_of(size_t bucket);
  void add(size_t bucket, uint64_t count) {
    if (bucket >= counts_.size()) counts_.resize(bucket + 1);
    counts_[bucket] += count;
  }

  std::vector<uint64_t> counts_;
  Duration longest_{};
};

}  // namespace larch
