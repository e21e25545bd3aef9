#include "sim/scenarios/scenario.h"

// Agent 1 is revoked while the followers' stores stand still, so neither has applied that.
namespace larch::sim {
namespace {

class Revocation : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.weather.latency = 2ms;
    begin(setup);
    honest = &open(0);
    outcast = &open(1);
    ASSERT_TRUE(call(*outcast, set("before")).ok());
    run(1s);
    for (const size_t which : {0, 1}) follower(which).stall_store(4s);
  }
  void revoke() {
    world().admin().give({"revoke", 1});
    ASSERT_TRUE(run_until([&] { return world().admin().idle(); }, 1s));
    run(10ms);
  }
  void expect_no_write() {
    start(*outcast, set("after"));
    run(5s);
    EXPECT_EQ(call(*honest, Get{key}).value, "before");
  }
  Command set(const std::string& value) const { return Update(Set{key, value}); }

  const Key key = Key::of("R");
  Caller* honest = nullptr;
  Caller* outcast = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Revocation, some_seeds());

TEST_P(Revocation, ANewLeaderLogsNothingForIt) {
  revoke();
  leader().cut_power();
  expect_no_write();
}

TEST_P(Revocation, ADepositFromBeforeItIsNotReplayed) {
  ASSERT_TRUE(leader().raft().escrow().id);
  ServerProcess& old = leader();
  cut_both_ways(old, agent(1));
  start(*outcast, set("deposited"));
  run(20ms);
  agent(1).pause();
  world().admin().give({"revoke", 1});
  ASSERT_TRUE(run_until([&] { return !old.machine().standing()->revoked.empty(); }, 1s));
  old.cut_power();
  run(5s);
  EXPECT_EQ(call(*honest, Get{key}).value, "before");
}

TEST_P(Revocation, AKeeperTakesNoDepositFromIt) {
  ASSERT_TRUE(leader().raft().escrow().id);
  ServerProcess& old = leader();
  cut_both_ways(old, agent(1));  // So that it goes on depositing.
  revoke();
  start(*outcast, set("deposited"));
  run(20ms);
  old.cut_power();
  expect_no_write();
}

TEST_P(Revocation, AFollowerThatWasCutOffLearnsItFromTheOther) {
  ServerProcess& old = leader();
  ServerProcess& heir = follower(0);
  cut_both_ways(old, follower(1));
  revoke();
  cut_both_ways(heir, agent(1));
  old.cut_power();
  ASSERT_TRUE(run_until([&] { return heir.leads(); }, 2s));
  expect_no_write();
}

TEST_P(Revocation, AFollowerThatHasYetToLearnItRelaysInVain) {
  ServerProcess& relay = follower(0);
  cut_both_ways(leader(), agent(1));
  cut_both_ways(follower(1), agent(1));
  ASSERT_TRUE(call(*outcast, set("before")).ok());
  for (ServerProcess* teller : {&leader(), &follower(1)}) world().network().cut(*teller, relay);
  revoke();
  expect_no_write();
}

TEST_P(Revocation, NorCanItAttachAnewThroughThatFollower) {
  leader().withhold_revocations();
  for (ServerProcess* server : {&leader(), &follower(1)}) cut_both_ways(*server, agent(1));
  ASSERT_TRUE(call(*outcast, set("before")).ok());
  revoke();
  agent(1).kill();
  agent(1).start();
  expect_no_write();
}

}  // namespace
}  // namespace larch::sim
