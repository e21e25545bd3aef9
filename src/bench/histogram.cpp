#include "bench/histogram.h"

#include <cmath>
#include <numeric>
#include <stdexcept>

namespace larch::bench {

void Histogram::merge(const Histogram& other) {
  for (size_t bucket = other.counts_.size(); bucket-- > 0;) add(bucket, other.counts_[bucket]);
  longest_ = std::max(longest_, other.longest_);
}

uint64_t Histogram::count() const { return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0}); }

Duration Histogram::end_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kFractionBits, 1) - 1;
  return Duration(((bucket - (shift << kFractionBits) + 1) << shift) - 1);
}

Duration Histogram::percentile(double percent) const {
  const auto rank = static_cast<uint64_t>(std::ceil(static_cast<double>(count()) * percent / 100));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    seen += counts_[bucket];
    if (seen >= rank) return std::min(end_of(bucket), longest_);
  }
  return longest_;
}

std::vector<uint64_t> Histogram::packed() const {
  std::vector<uint64_t> packed{static_cast<uint64_t>(longest_.count())};
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    if (counts_[bucket] > 0) packed.insert(packed.end(), {bucket, counts_[bucket]});
  }
  return packed;
}

Histogram Histogram::unpack(const std::vector<uint64_t>& packed) {
  if (packed.size() % 2 != 1) throw std::runtime_error("a histogram is cut short");
  Histogram histogram;
  histogram.longest_ = Duration(packed[0]);
  for (size_t at = 1; at < packed.size(); at += 2) {
    if (packed[at] > bucket_of(INT64_MAX)) throw std::runtime_error("a histogram has an impossible bucket");
    histogram.add(packed[at], packed[at + 1]);
  }
  return histogram;
}

}  // namespace larch::bench
