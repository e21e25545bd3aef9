#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

using server::Counters;

// A new leader waits out the leases of only those agents that have not come to it.
class QuickFailover : public Scenario {
 protected:
  void SetUp() override {
    begin();
    writer = &open(0);
    reader = &open(1);
    ASSERT_TRUE(call(*writer, Update(Set{dose, "low"})).ok());
    keep_writing(*writer, 1s);
  }
  // So that its agent caches the node.
  void read_often(Caller& caller) {
    for (int read = 0; read < 20; ++read, run(5ms)) EXPECT_EQ(call(caller, Get{dose}).value, "low");
  }
  // The reader asks again and again, and the History checks each answer.
  void change_dose_beside(Caller& caller) {
    const Pending write = start(*writer, Update(Set{dose, "high"}));
    for (const Time end = now() + 1s; now() < end && !failed(); run(5ms)) start(caller, Get{dose});
    EXPECT_TRUE(await(write).ok());
  }

  const Key dose = Key::of("DOSE");
  Caller* writer = nullptr;
  Caller* reader = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, QuickFailover, some_seeds());

TEST_P(QuickFailover, WritesGoOnAsSoonAsTheElectionIsOver) {
  read_often(*reader);
  start(*writer, Increment{Key::of("N")});  // So that there is a deposit to recover.
  run(1ms);
  leader().kill();
  EXPECT_LT(keep_writing(*writer, 1s), 340ms);
  EXPECT_EQ(total(&Counters::quick_starts), 1);
}

TEST_P(QuickFailover, ALeaseIsWaitedOutIfItsHolderHearsOfNoNewLeader) {
  read_often(*reader);
  isolate(agent(1));
  leader().kill();
  change_dose_beside(*reader);
  EXPECT_EQ(total(&Counters::quick_starts), 0) << "a lease was not waited out";
}

TEST_P(QuickFailover, NobodyWaitsForAnAgentThatHasLongHadNoLease) {
  keep_writing(*writer, 5s);
  isolate(agent(1));
  leader().kill();
  EXPECT_LT(keep_writing(*writer, 1s), 340ms);
}

TEST_P(QuickFailover, ButItIsAwaitedOnceItTakesOneAgain) {
  keep_writing(*writer, 5s);
  read_often(*reader);
  isolate(agent(1));
  leader().kill();
  change_dose_beside(*reader);
  EXPECT_EQ(total(&Counters::quick_starts), 0) << "a lease was not waited out";
}

TEST_P(QuickFailover, AnAgentThatTheFollowersKnowNothingOfGetsNoLease) {
  agent(1).kill();
  run(1s);
  keep_writing(*writer, 100ms);
  ServerProcess& old = leader();
  cut_both_ways(agent(1), follower(0));
  cut_both_ways(agent(1), follower(1));
  cut_both_ways(agent(1), old);
  agent(1).start();
  run(1s);  // For its client to come back.
  world().network().mend(agent(1), old);
  world().network().mend(old, agent(1));
  ASSERT_TRUE(run_until([&] { return old.core().health(old.now()).load.agents == 2; }, 3s));
  stop_commits();  // Before they can hear of it.
  for (int read = 0; read < 30; ++read, run(5ms)) start(*reader, Get{dose});
  cut_both_ways(agent(0), old);  // Else it would recall the node itself.
  change_dose_beside(*reader);
  EXPECT_EQ(total(&Counters::quick_starts), 1);
}

}  // namespace
}  // namespace larch::sim
