#include "server/relay/strain_gauge.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

constexpr StrainGauge::Period kCrowded{.strain = 0.9, .requests = 80'000, .reads = 48'000, .recalls = 36'000};

StrainGauge after(int periods, const StrainGauge::Period& period, StrainGauge gauge = {}) {
  for (; periods > 0; --periods) gauge.add(period);
  return gauge;
}

TEST(StrainGauge, WantsStewardsOnlyForLastingStrainThatTheyWouldRelieve) {
  EXPECT_TRUE(after(4, kCrowded).is_busy());
  EXPECT_FALSE(after(3, kCrowded).is_busy());
  EXPECT_FALSE(after(50, {.strain = 1, .requests = 400'000, .reads = 10'000}).is_busy());
  EXPECT_FALSE(after(50, {.strain = 1, .requests = 500, .reads = 500}).is_busy());
  EXPECT_FALSE(after(50, {.strain = 0.5, .requests = 80'000, .reads = 48'000}).is_busy());
}

TEST(StrainGauge, KeepsThemUntilTheLeaderHasLongHadRoomOrOnlyWrites) {
  const StrainGauge busy = after(4, kCrowded);
  StrainGauge::Period relieved = kCrowded;
  relieved.strain = 0.5;
  EXPECT_FALSE(after(50, relieved, busy).is_calm());
  relieved.strain = 0.2;
  EXPECT_FALSE(after(9, relieved, busy).is_calm());
  EXPECT_TRUE(after(10, relieved, busy).is_calm());
  EXPECT_TRUE(after(10, {.strain = 1, .requests = 400'000, .reads = 10'000}, busy).is_calm());
}

}  // namespace
}  // namespace larch::server
