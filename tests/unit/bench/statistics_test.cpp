#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "base/histogram.h"
#include "bench/random.h"

namespace larch::bench {
namespace {

TEST(HistogramTest, PercentilesOfMergedPartsAreNeverLowAndAtMostAThirtySecondHigh) {
  Random random(1);
  std::vector<int64_t> waits(10000);
  std::array<Histogram, 2> parts;
  for (int64_t& wait : waits) {
    wait = std::llround(random.power_law(1, 1e11, 1));
    parts.at(wait % 2).record(Duration(wait));
  }
  parts[0].merge(Histogram::unpack(parts[1].packed()));
  std::sort(waits.begin(), waits.end());
  for (size_t percent = 1; percent <= 100; ++percent) {
    const int64_t exact = waits[percent * waits.size() / 100 - 1];
    const int64_t found = parts[0].percentile(static_cast<double>(percent)).count();
    EXPECT_GE(found, exact);
    EXPECT_LE(found, exact + exact / 32);
  }
}

TEST(HistogramTest, DamagedInputIsRefused) {
  EXPECT_THROW(Histogram::unpack({}), std::runtime_error);
  EXPECT_THROW(Histogram::unpack({5, UINT64_MAX, 1}), std::runtime_error);
}

TEST(ZipfTest, TheHottestItemGetsItsShareAndDrawsStayInRange) {
  constexpr int kDraws = 400000;
  for (const int64_t items : {1, 1000, 200000}) {
    const Zipf zipf(items, 0.99);
    Random random(2);
    std::vector<int> hits(items + 1);
    for (int draw = 0; draw < kDraws; ++draw) ++hits.at(zipf.draw(random));
    double weights = 0;
    for (int64_t rank = 1; rank <= items; ++rank) weights += std::pow(rank, -0.99);
    EXPECT_EQ(hits[0], 0);
    EXPECT_NEAR(*std::max_element(hits.begin(), hits.end()), kDraws / weights, 0.03 * kDraws / weights);
  }
}

}  // namespace
}  // namespace larch::bench
