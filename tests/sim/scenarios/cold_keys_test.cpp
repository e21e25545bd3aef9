#include "sim/scenarios/scenario.h"

// Requests whose keys are on a slow disk.
namespace larch::sim {
namespace {

class ColdKeys : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.server.few_touches = 0;
    setup.server.max_held_bytes = 32 << 10;
    begin(setup);
    job = &open(0);
    clerk = &open(1);
    run(1s);
  }
  static Update dose(int64_t chart) { return Increment{Key::of("PAT", chart, "DOSE"), "1"}; }
  uint64_t terms_led() {
    uint64_t terms = 0;
    for (ServerProcess& server : world().servers())
      terms += server.running() ? server.core().counters().terms_led : 0;
    return terms;
  }

  Caller* job = nullptr;
  Caller* clerk = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ColdKeys, some_seeds());

TEST_P(ColdKeys, HoldUpOnlyTheirOwnSessionAndKeepItsOrder) {
  leader().stall_scouts(3s);
  Atomic doses;
  for (int64_t chart = 0; chart < 100; ++chart) doses.updates.push_back(dose(chart));
  const Pending group = start(*job, doses);
  const Pending reset = start(*job, Update(Set{Key::of("PAT", 7, "DOSE"), "40"}));
  const Pending last = start(*job, dose(7));
  run(100ms);
  EXPECT_TRUE(call(*clerk, Update(Set{Key::of("Z"), "1"})).ok());
  EXPECT_FALSE(group->has_value() || reset->has_value());
  EXPECT_EQ(await(last).value, "41");
  EXPECT_TRUE(await(group).ok());
}

TEST_P(ColdKeys, OfARunAreWarmedWhileItCommitsUntilAnApplyIsSlow) {
  const auto is_quick = [&](int64_t chart) {
    leader().stall_scouts(300ms);
    const Time began = now();
    const Commit commit{.guesses = {{Key::of("PAT", chart), larch::Test::has_value}}, .is_of_run = true};
    EXPECT_EQ(call(*job, commit).status, Status::conflict);
    return now() - began < 200ms;
  };
  EXPECT_TRUE(is_quick(1));
  leader().stall_store(50ms);
  EXPECT_TRUE(is_quick(2));
  EXPECT_FALSE(is_quick(3));
}

TEST_P(ColdKeys, AreWarmedOnceForABusyCounter) {
  const uint64_t before = leader().core().counters().requests_warmed;
  ASSERT_TRUE(call(*job, dose(7)).ok());
  ASSERT_TRUE(call(*clerk, dose(7)).ok());
  EXPECT_EQ(leader().core().counters().requests_warmed, before + 1);
}

TEST_P(ColdKeys, OfAPipelineThatFindsNoRoomApplyOnceAndLeaveRoomForOthers) {
  leader().stall_scouts(500ms);
  std::vector<Pending> doses(200);
  for (Pending& each : doses) each = start(*job, dose(7));
  run(100ms);
  ASSERT_GT(leader().core().counters().refusals, 0);
  const uint64_t warmed = leader().core().counters().requests_warmed;
  const Pending other = start(*clerk, dose(8));
  run(100ms);
  EXPECT_EQ(leader().core().counters().requests_warmed, warmed + 1);
  EXPECT_EQ(await(doses.back()).value, "200");
  EXPECT_EQ(await(other).value, "1");
}

TEST_P(ColdKeys, ThatStallEveryStoreDoNotMoveTheLead) {
  const uint64_t before = terms_led();
  for (ServerProcess& server : world().servers()) server.stall_store(7s);
  const Pending stuck = start(*job, dose(7));
  run(8s);
  EXPECT_TRUE(await(stuck).ok());
  EXPECT_EQ(terms_led(), before);
}

TEST_P(ColdKeys, ThatStallOnlyTheLeadersStoreDo) {
  ServerProcess& stalled = leader();
  stalled.stall_store(10s);
  run(4s);
  EXPECT_FALSE(stalled.leads());
  EXPECT_TRUE(call(*job, dose(7)).ok());
}

}  // namespace
}  // namespace larch::sim
