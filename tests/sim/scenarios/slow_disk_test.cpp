#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class SlowDisk : public Scenario {
 protected:
  void begin_writing(const sim::Setup& setup = quiet()) {
    begin(setup);
    writer = &open(0);
    keep_writing(*writer, 100ms);
  }

  Caller* writer = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowDisk, some_seeds());

TEST_P(SlowDisk, ALeaderThatHasOneHandsOver) {
  begin_writing();
  ServerProcess& slow = leader();
  slow.slow_disk(450ms);
  EXPECT_LT(keep_writing(*writer, 1500ms), 1s);
  EXPECT_NE(&leader(), &slow);
  EXPECT_LT(keep_writing(*writer, 10s), 20ms);
  EXPECT_EQ(world().log().terms_led(), 2);
}

TEST_P(SlowDisk, TheLeadPassesOverAFollowerThatHasOneToo) {
  sim::Setup setup = quiet();
  setup.servers = 5;
  begin_writing(setup);
  follower().slow_disk(450ms);
  leader().slow_disk(450ms);
  keep_writing(*writer, 1500ms);
  EXPECT_LT(keep_writing(*writer, 10s), 20ms);
  EXPECT_EQ(world().log().terms_led(), 2);
}

TEST_P(SlowDisk, ALeaderStaysIfNoQuorumOfFollowersIsFarQuicker) {
  begin_writing();
  leader().slow_disk(450ms);
  follower(0).slow_disk(200ms);
  keep_writing(*writer, 20s);
  follower(1).slow_disk(200ms);
  keep_writing(*writer, 20s);
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(SlowDisk, ALeaderStaysThroughSingleLongSyncs) {
  begin_writing();
  for (int stall = 0; stall < 20; ++stall) {
    leader().stall_log(900ms);
    keep_writing(*writer, 1200ms);
  }
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(SlowDisk, SlownessThatFollowsTheLeadMovesItOncePerServerInAMinute) {
  begin_writing();
  for (const Time end = now() + 50s; now() < end; run(100ms)) {
    for (ServerProcess& server : world().servers()) server.slow_disk(server.leads() ? 300ms : 0ms);
  }
  EXPECT_GE(world().log().terms_led(), 3);
  EXPECT_LE(world().log().terms_led(), 4);
}

}  // namespace
}  // namespace larch::sim
