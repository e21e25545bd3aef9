#include "bench/random.h"

#include <algorithm>
#include <cmath>

namespace larch::bench {
namespace {

constexpr int64_t kExactRanks = 16384;
constexpr int64_t kScatterPrime = 2654435761;  // Larger than any count, so ranks map to items one to one.

}  // namespace

double Random::exponential(double mean) { return -mean * std::log1p(-fraction()); }

double Random::power_law(double low, double high, double skew) {
  if (skew == 1) return low * std::pow(high / low, fraction());
  const double power = 1 - skew;
  return std::pow(std::lerp(std::pow(low, power), std::pow(high, power), fraction()), 1 / power);
}

Zipf::Zipf(int64_t count, double skew) : count_(count), skew_(skew) {
  double sum = 0;
  for (int64_t rank = 1; rank <= std::min(count, kExactRanks); ++rank) {
    head_.push_back(sum += std::pow(rank, -skew));
  }
  const auto area = [&](double rank) { return std::pow(rank + 0.5, 1 - skew) / (1 - skew); };
  total_ = sum + area(static_cast<double>(count)) - area(static_cast<double>(head_.size()));
}

int64_t Zipf::draw(Random& random) const {
  const double point = random.fraction() * total_;
  const int64_t rank =
      point <= head_.back()
          ? std::lower_bound(head_.begin(), head_.end(), point) - head_.begin() + 1
          : std::llround(random.power_law(kExactRanks + 0.5, static_cast<double>(count_) + 0.5, skew_));
  return rank * kScatterPrime % count_ + 1;
}

TextSource::TextSource(uint64_t seed) : letters_(kStarts + kLongest, ' ') {
  Random random(seed);
  for (char& letter : letters_) letter = static_cast<char>(random.between('A', 'z'));
  // A caret separates the pieces of a value.
  std::replace(letters_.begin(), letters_.end(), '^', ' ');
}

}  // namespace larch::bench
