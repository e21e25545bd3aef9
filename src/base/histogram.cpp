#include "base/histogram.h"

#include <cmath>
#include <stdexcept>

#include "base/check.h"

namespace larch {

void Histogram::merge(const Histogram& other) {
  for (size_t bucket = other.counts_.size(); bucket-- > 0;) add(bucket, other.counts_[bucket]);
  longest_ = std::max(longest_, other.longest_);
}

uint64_t Histogram::count(Duration most) const {
  uint64_t count = 0;
  for (size_t bucket = 0; bucket < counts_.size() && end_of(bucket) <= most; ++bucket)
    count += counts_[bucket];
  return count;
}

double Histogram::seconds() const {
  double sum = 0;
  for (size_t bucket = 1; bucket < counts_.size(); ++bucket)
    sum += static_cast<double>(counts_[bucket]) *
           (seconds_in(end_of(bucket - 1)) + seconds_in(end_of(bucket))) / 2;
  return sum;
}

Duration Histogram::end_of(size_t bucket) {
  LARCH_CHECK(bucket <= bucket_of(INT64_MAX));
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

std::vector<uint64_t> Histogram::packed(unsigned dropped_bits) const {
  LARCH_CHECK(dropped_bits <= kFractionBits);
  std::vector<uint64_t> packed{static_cast<uint64_t>(longest_.count())};
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    if (counts_[bucket] == 0) continue;
    const uint64_t wider = bucket | ((1U << dropped_bits) - 1);
    if (packed.size() == 1 || packed[packed.size() - 2] != wider) packed.insert(packed.end(), {wider, 0});
    packed.back() += counts_[bucket];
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

}  // namespace larch
