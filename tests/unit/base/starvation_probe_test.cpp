#include "base/threads/starvation_probe.h"

#include <gtest/gtest.h>

namespace larch {
namespace {

TEST(StarvationProbe, CountsAHostAndNeighboursButNotItsOwnThreads) {
  const auto starved = [](Duration overslept, Duration queued, Duration used) {
    return StarvationProbe::starved_in({100ms + overslept, overslept, queued, used}, 4);
  };
  EXPECT_EQ(starved(60ms, 5ms, 600ms), 60ms);
  EXPECT_EQ(starved(1ms, 70ms, 90ms), 70ms);
  EXPECT_EQ(starved(1ms, 70ms, 380ms), 1ms);
}

}  // namespace
}  // namespace larch
