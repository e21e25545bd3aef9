#include "wire/leader_clock.h"

#include <gtest/gtest.h>

namespace larch {
namespace {

constexpr Instant kStamped{7h};

ClockStamp stamp_of(uint64_t term, Duration time, Duration age = {}) { return {{{term}, time}, age}; }

TEST(LeaderClock, IsNeverAheadOfALeaderThatIsTwoPercentSlower) {
  LeaderClock agent;
  LeaderClock client;
  EXPECT_FALSE(client.at(kStamped));
  agent.on_stamp(kStamped, stamp_of(1, 100s));
  client.on_stamp(kStamped + 3h, agent.stamp(kStamped + 400ms));
  const Duration sure = client.at(kStamped + 3h + 600ms).time;
  EXPECT_LT(sure, 100s + 980ms);
  EXPECT_GT(sure, 100s + 970ms);
  EXPECT_LT(client.at(kStamped + 3h - 1400ms).time, 100s - 1020ms);
}

TEST(LeaderClock, PassesOverAStampThatWasHeldUpButOnlyForAWhile) {
  LeaderClock clock;
  clock.on_stamp(kStamped, stamp_of(1, 100s));
  clock.on_stamp(kStamped + 500ms, stamp_of(1, 100s + 100ms));
  EXPECT_EQ(clock.stamped_at(), kStamped);
  clock.on_stamp(kStamped + 2s, stamp_of(1, 101s));
  EXPECT_EQ(clock.at(kStamped + 2s).time, 101s);
}

TEST(LeaderClock, TakesANewLeadersTimeThoughItIsEarlier) {
  LeaderClock clock;
  clock.on_stamp(kStamped, stamp_of(1, 100s));
  clock.on_stamp(kStamped, stamp_of(2, 5s));
  EXPECT_EQ(clock.at(kStamped), (LeaderTime{{2}, 5s}));
}

}  // namespace
}  // namespace larch
