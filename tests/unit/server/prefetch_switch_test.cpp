#include "server/runtime/prefetch_switch.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

TEST(PrefetchSwitch, IsOnOnlyForAWhileAfterABusyThreadSpentMuchOnReads) {
  PrefetchSwitch prefetching;
  Instant now{1h};
  const auto each_millisecond = [&](Duration took, Duration reading) {
    for (int step = 0; step < 2000; ++step) prefetching.on_applied(now += 1ms, took, reading);
  };
  each_millisecond(100us, 90us);
  each_millisecond(900us, 10us);
  EXPECT_FALSE(prefetching.is_on(now));
  each_millisecond(500us, 100us);
  EXPECT_TRUE(prefetching.is_on(now + 5s));
  EXPECT_FALSE(prefetching.is_on(now + PrefetchSwitch::kHold));
}

}  // namespace
}  // namespace larch::server
