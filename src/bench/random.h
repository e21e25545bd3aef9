#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace larch::bench {

// SplitMix64's finaliser. Data and draws are made from this alone, so every machine and build agrees on them.
constexpr uint64_t scramble(uint64_t bits) {
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31U);
}

inline constexpr uint64_t kGoldenStep = 0x9e3779b97f4a7c15;

template <class... Parts>
constexpr uint64_t hash_of(Parts... parts) {
  uint64_t hash = 0;
  ((hash = scramble(hash + kGoldenStep + static_cast<uint64_t>(parts))), ...);
  return hash;
}

class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t bits() { return scramble(state_ += kGoldenStep); }
  double fraction() { return static_cast<double>(bits() >> 11U) * 0x1p-53; }  // In [0, 1).
  bool chance(double probability) { return fraction() < probability; }
  int64_t between(int64_t first, int64_t last) {
    return first + static_cast<int64_t>(bits() % static_cast<uint64_t>(last - first + 1));
  }
  double exponential(double mean);
  // In [low, high), with a density that falls as x to the power of minus `skew`.
  double power_law(double low, double high, double skew);

 private:
  uint64_t state_;
};

// Draws from 1 to `count`, the item of rank r in proportion to 1/r^skew. Ranks are scattered over the items,
// so that popular ones aren't neighbours in the tree.
class Zipf {
 public:
  Zipf(int64_t count, double skew);
  int64_t draw(Random& random) const;

 private:
  int64_t count_;
  double skew_;
  std::vector<double> head_;  // Running weights of the first ranks. The rest follow the continuous law.
  double total_;
};

// Printable text that any machine can derive again from a hash, to check what it reads.
class TextSource {
 public:
  static constexpr size_t kLongest = 240;
  explicit TextSource(uint64_t seed);

  std::string_view text(uint64_t hash, size_t length) const {
    return {letters_.data() + hash % kStarts, length};
  }

 private:
  static constexpr size_t kStarts = 1 << 18;
  std::string letters_;
};

}  // namespace larch::bench
