#include "gtm/library/transactions/crowding.h"

#include <gtest/gtest.h>

namespace larch::gtm {
namespace {

Duration rest_after_loss(Crowding& crowding, std::initializer_list<Duration> lock_calls) {
  for (const Duration took : lock_calls) crowding.on_lock(took);
  crowding.on_lost_to_nobody();
  crowding.begin_try();
  return crowding.take_rest(Instant(1h + 500us));
}

TEST(Crowding, OneLongWaitInEachTryIsNoCrowd) {
  Crowding crowding;
  for (int tries = 0; tries < 3; ++tries) EXPECT_EQ(rest_after_loss(crowding, {100ms, 1h, 100ms}), 0s);
  EXPECT_FALSE(crowding.gives_way());
}

TEST(Crowding, ALoserInACrowdRestsAndGivesWayButNotForEver) {
  Crowding crowding;
  for (int tries = 0; tries < 4; ++tries) {
    EXPECT_EQ(rest_after_loss(crowding, {1s, 1s}), Crowding::kLongestRest / 2);
    EXPECT_EQ(crowding.gives_way(), tries < 3);
  }
}

}  // namespace
}  // namespace larch::gtm
