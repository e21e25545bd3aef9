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

  void slow_all_syncs(Duration delay) {
    for (ServerProcess& server : world().servers()) server.slow_syncs(delay);
  }
  void expect_writes_within(Duration limit) {
    for (int write = 0; write < 8; ++write)
      ASSERT_EQ(await(start(*writer, Increment{Key::of("N")}), limit).status, Status::ok);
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
    leader().stall_log(700ms);
    keep_writing(*writer, 2s);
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

TEST_P(SlowDisk, ALeaderStaysAndAnswersHoweverSlowAllDisksAre) {
  begin_writing();
  for (const Duration sync : {700ms, 3000ms, 1200ms, 6000ms}) {
    slow_all_syncs(sync);
    run(7s);
    expect_writes_within(2 * sync + 200ms);
  }
  slow_all_syncs(0s);
  run(15s);
  EXPECT_EQ(tally("sessions expired"), 0);
  EXPECT_LE(world().log().terms_led(), 2);  // One disk may recover seconds before another.
}

TEST_P(SlowDisk, ALeaderWhoseSlowDiskEveryQuorumNeedsStays) {
  begin_writing();
  follower().kill();
  leader().slow_syncs(2s);
  expect_writes_within(4200ms);
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(SlowDisk, ALeaderWhoseDiskHangsLeavesThoughItCannotHearOneFollower) {
  begin_writing();
  ServerProcess& hung = leader();
  cut_both_ways(hung, follower());
  keep_writing(*writer, 3s);
  ASSERT_EQ(&leader(), &hung);
  hung.stall_log(40s);
  expect_writes_within(5s);
  EXPECT_NE(&leader(), &hung);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(SlowDisk, ALeaderWhoseSyncsAllStallBrieflyLeavesThoughItCannotHearOneFollower) {
  begin_writing();
  ServerProcess& slow = leader();
  cut_both_ways(slow, follower());
  keep_writing(*writer, 3s);
  ASSERT_EQ(&leader(), &slow);
  slow.slow_syncs(1500ms);
  keep_writing(*writer, 10s);
  EXPECT_NE(&leader(), &slow);
  expect_writes_within(1s);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(SlowDisk, ALeaderWhoseSyncsTakeUnderASecondLeavesThoughItCannotHearOneFollower) {
  begin_writing();
  ServerProcess& slow = leader();
  cut_both_ways(slow, follower());
  keep_writing(*writer, 3s);
  slow.stall_log(700ms);
  keep_writing(*writer, 3s);
  ASSERT_EQ(world().log().terms_led(), 1);
  slow.slow_syncs(GetParam() % 2 == 0 ? 900ms : 400ms);
  keep_writing(*writer, 5s);
  EXPECT_LT(keep_writing(*writer, 70s), 100ms);
  EXPECT_EQ(world().log().terms_led(), 2);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(SlowDisk, ALeaderThatNeedsAHungFollowerLeavesForOneThatHearsMore) {
  sim::Setup setup = quiet();
  setup.servers = 5;
  begin_writing(setup);
  cut_both_ways(leader(), follower(0));
  cut_both_ways(leader(), follower(1));
  keep_writing(*writer, 3s);
  ASSERT_EQ(world().log().terms_led(), 1);
  follower(2).stall_log(80s);
  if (GetParam() % 2 == 0) follower(0).kill();  // Then the next quorum needs the old leader.
  expect_writes_within(3s);
  EXPECT_LT(keep_writing(*writer, 70s), 100ms);
  EXPECT_EQ(world().log().terms_led(), 2);
  run(15s);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(SlowDisk, ALeaderStaysIfOnlyASlowFollowerHearsMore) {
  begin_writing();
  cut_both_ways(leader(), follower(0));
  follower(1).slow_syncs(900ms);
  keep_writing(*writer, 20s);
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(SlowDisk, ALeaderThatLeftInVainForADeadFollowerStaysTheNextTime) {
  begin_writing();
  follower().kill();
  leader().slow_syncs(4s);
  run(25s);
  const auto terms = world().log().terms_led();
  for (int write = 0; write < 3; ++write)
    ASSERT_EQ(await(start(*writer, Increment{Key::of("N")}), 8200ms).status, Status::ok);
  EXPECT_EQ(world().log().terms_led(), terms);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(SlowDisk, ALeaderWhoseDiskHangsLeavesThoughTheOthersAreSlow) {
  begin_writing();
  ServerProcess& hung = leader();
  slow_all_syncs(1500ms);
  hung.stall_log(40s);
  run(30s);
  EXPECT_NE(&leader(), &hung);
  expect_writes_within(3200ms);
}

TEST_P(SlowDisk, ALeaderIsElectedThoughEachVoteTakesSecondsToSync) {
  begin_writing();
  follower(0).slow_syncs(2s);
  follower(1).slow_syncs(3s);
  leader().kill();
  expect_writes_within(20s);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(SlowDisk, ALeaderIsElectedAfterAPowerCutThoughEachVoteTakesSecondsToSync) {
  begin_writing();
  Duration sync = 1s;
  for (ServerProcess& server : world().servers()) {
    server.slow_syncs(sync += 700ms);
    server.cut_power();
    server.start();
  }
  expect_writes_within(30s);
}

TEST_P(SlowDisk, AQuorumThatNeedsAVerySlowDiskStillCommits) {
  begin_writing();
  follower().kill();
  leader().slow_syncs(35s);
  for (int write = 0; write < 3; ++write)
    ASSERT_EQ(await(start(*writer, Increment{Key::of("N")}), 400s).status, Status::ok);
  for (ServerProcess& server : world().servers()) server.slow_syncs(0s);
  run(40s);
}

TEST_P(SlowDisk, TheLeadCanBePassedOnWhileAllDisksAreSlow) {
  begin_writing();
  slow_all_syncs(700ms);
  run(5s);
  ServerProcess& first = leader();
  ServerProcess& next = follower();
  first.post([&] { first.core().transfer_leadership(first.now(), next.id()); });
  EXPECT_TRUE(run_until([&] { return next.leads(); }, 5s));
}

}  // namespace
}  // namespace larch::sim
