#include "server/shell/prefetch_switch.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

TEST(PrefetchSwitch, IsOnOnlyForAWhileAfterReadsTookMuchOfTheTime) {
  PrefetchSwitch prefetching;
  Instant now{1h};
  for (int step = 0; step < 1000; ++step) prefetching.on_time_reading(now += 1ms, 20us);
  EXPECT_FALSE(prefetching.is_on(now));
  for (int step = 0; step < 200; ++step) prefetching.on_time_reading(now += 1ms, 100us);
  EXPECT_TRUE(prefetching.is_on(now + 5s));
  EXPECT_FALSE(prefetching.is_on(now + PrefetchSwitch::kHold));
}

}  // namespace
}  // namespace larch::server
