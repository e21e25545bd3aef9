#include "sim/scenarios/scenario.h"

// A leader that stays in office, but for a long time applies nothing.
namespace larch::sim {
namespace {

class LongStall : public Scenario {
 protected:
  void begin_with_room_for(size_t inputs) {
    sim::Setup setup = quiet();
    setup.server.max_unapplied_inputs = inputs;
    begin(setup);
  }
  void stall_followers(Duration span) {
    for (size_t which = 0; which < 2; ++which) follower(which).stall_log(span);
  }

  const Key chart = Key::of("PAT", 7);
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongStall, some_seeds());

TEST_P(LongStall, LeasesStandStillWhileRenewalsFindNoRoom) {
  begin_with_room_for(1);
  Caller& holder = open(0);
  ASSERT_TRUE(call(holder, lock_now(chart)).ok());
  stall_followers(40s);
  run(45s);
  ASSERT_EQ(world().log().terms_led(), 1);
  EXPECT_EQ(tally("sessions expired"), 0);
  EXPECT_EQ(call(open(1), lock_now(chart)).status, Status::lock_timeout);
}

TEST_P(LongStall, ASessionThatOpensDuringOneLivesThoughItsRepeatedOpensAreRefused) {
  begin_with_room_for(1);
  stall_followers(40s);
  Caller& late = open(0);
  run(45s);
  ASSERT_EQ(world().log().terms_led(), 1);
  EXPECT_EQ(call(late, lock_now(chart)).status, Status::ok);
}

// Commits go on, but so slowly that only a few of the pings fit.
TEST_P(LongStall, NoSessionExpiresBecauseOthersPingsTookTheRoom) {
  begin_with_room_for(1);
  for (int client = 0; client < 60; ++client) open(0);
  ASSERT_TRUE(run_until([&] { return world().history().reference().open_sessions().size() >= 30; }, 30s));
  for (ServerProcess& server : world().servers()) server.slow_disk(200ms);
  run(60s);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(LongStall, ADeadHoldersLeaseRunsOnAfterwards) {
  begin_with_room_for(4);
  ASSERT_TRUE(call(open(0), lock_now(chart)).ok());
  const Pending waiter = start(open(1), Lock{{chart}});
  run(100ms);
  agent(0).kill();
  stall_followers(40s);
  EXPECT_TRUE(await(waiter, 40s + kSessionLease).flag);
}

}  // namespace
}  // namespace larch::sim
