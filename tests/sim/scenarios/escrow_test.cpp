#include <gmock/gmock.h>

#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class Escrow : public Scenario {
 protected:
  void begin_with(sim::Setup setup = quiet()) {
    setup.weather.latency = 2ms;
    begin(setup);
    writer = &open(0);
    other = &open(1);
    ASSERT_TRUE(call(*writer, Lock{{key}}).ok());
    ASSERT_TRUE(call(*other, Get{key}).ok());
    run(1s);
    ASSERT_TRUE(leader().raft().escrow().id);
  }
  ServerProcess& keeper() { return world().server(leader().raft().escrow().keepers.at(0)); }
  void write_without_commit() {
    stop_commits();
    ASSERT_TRUE(is_told(*writer, set("told")));
  }
  void expect_value(const std::string& value) { EXPECT_EQ(call(*other, Get{key}).value, value); }
  Command set(const std::string& value) const { return Update(Set{key, value}); }

  const Key key = Key::of("E", 1);
  const Key elsewhere = Key::of("F", 1);
  Caller* writer = nullptr;
  Caller* other = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Escrow, some_seeds());

TEST_P(Escrow, OfFiveServersTheLeaderAndAKeeperTogetherCostOneElection) {
  sim::Setup setup = quiet();
  setup.servers = 5;
  begin_with(setup);
  ASSERT_TRUE(call(*writer, set("told")).ok());
  keeper().cut_power();
  leader().cut_power();
  EXPECT_LT(keep_writing(*writer, 2s), 700ms);
}

TEST_P(Escrow, ASetAndAnUnlockOutliveTheLeaderItsDiskAndTheirCaller) {
  begin_with();
  write_without_commit();
  ASSERT_TRUE(is_told(*writer, Unlock{{key}}));
  world().clients().front().pause();
  ServerProcess& old = leader();
  old.cut_power();
  old.swap_folder({});
  EXPECT_TRUE(call(*other, lock_now(key)).ok());
  expect_value("told");
  EXPECT_EQ(tally("requests recovered after a receipt"), 2);
}

TEST_P(Escrow, WithFiveServersItOutlivesTheLeaderAndAKeeper) {
  sim::Setup setup = quiet();
  setup.servers = 5;
  begin_with(setup);
  write_without_commit();
  keeper().cut_power();
  leader().cut_power();
  expect_value("told");
}

TEST_P(Escrow, ItOutlivesAPowerCutEverywhereAndTheDiskOfEitherHolder) {
  begin_with();
  write_without_commit();
  ServerProcess& unlucky = GetParam() % 2 == 0 ? leader() : keeper();
  for (ServerProcess& server : world().servers()) server.cut_power();
  unlucky.swap_folder({});
  world().heal();
  expect_value("told");
}

TEST_P(Escrow, AWitnessExposesADiskThatLacksOnlyADeposit) {
  begin_with();
  stop_commits();
  run(10ms);
  ServerProcess& holder = keeper();
  const Folder before = holder.folder();
  ASSERT_TRUE(is_told(*writer, set("told")));
  holder.kill();
  holder.swap_folder(before);
  holder.start();
  EXPECT_FALSE(holder.raft().verified());
}

TEST_P(Escrow, AKeeperThatRestartsEndsTheEscrow) {
  begin_with();
  const EscrowId first = leader().raft().escrow().id;
  ServerProcess& holder = keeper();
  holder.kill();
  holder.start();
  run(1s);
  EXPECT_GT(leader().raft().escrow().id, first);
}

TEST_P(Escrow, ItMovesOnFromADeadKeeper) {
  begin_with();
  ServerProcess& dead = keeper();
  dead.cut_power();
  EXPECT_TRUE(call(*writer, set("committed")).ok());
  run(1s);
  EXPECT_NE(&keeper(), &dead);
  write_without_commit();
}

TEST_P(Escrow, AReadOfAToldWriteOrOfAnEarlierOneWaitsAndOthersDoNot) {
  begin_with();
  stop_commits();
  start(*other, Update(Increment{elsewhere}));
  run(10ms);
  ASSERT_TRUE(is_told(*writer, set("told")));
  EXPECT_TRUE(await(start(*writer, Get{Key::of("C")}), 40ms).ok());
  const Pending earlier = start(*writer, Get{elsewhere});
  run(40ms);
  EXPECT_FALSE(earlier->has_value());
  world().heal();
  EXPECT_EQ(await(earlier).value, "1");
}

TEST_P(Escrow, NothingIsToldBehindAnOverlappingWrite) {
  begin_with();
  stop_commits();
  start(*other, Update(Kill{Key::of("E")}));
  run(20ms);
  EXPECT_FALSE(is_told(*writer, set("after the kill")));
}

TEST_P(Escrow, NothingIsToldBehindAMergeThatMayFreezeItsKey) {
  begin_with();
  stop_commits();
  start(*other, Merge{elsewhere, key});
  run(20ms);
  EXPECT_FALSE(is_told(*writer, set("in the source")));
}

TEST_P(Escrow, ADepositThatNoLeaderSawWaitsOutTheCachesThatHideIt) {
  begin_with();
  ASSERT_TRUE(call(*writer, set("old")).ok());
  Caller& witness = open(0);
  for (int i = 0; i < 100; ++i, run(10ms)) expect_value("old");
  ServerProcess& old = leader();
  stop_commits();
  cut_both_ways(agent(0), old);
  for (ServerProcess& server : world().servers()) {
    if (&server != &old) cut_both_ways(agent(1), server);
  }
  start(*writer, set("new"));
  const Pending seen = start(witness, Get{key});
  for (const Time end = now() + 1s; now() < end && !seen->has_value(); run(5ms)) start(*other, Get{key});
  EXPECT_EQ(await(seen).value, "new");
  const Pending later = start(*other, Get{key});
  world().heal();
  EXPECT_EQ(await(later).value, "new");
  EXPECT_EQ(tally("requests recovered without a receipt"), 1);
}

TEST_P(Escrow, AgentsDoNotKeepAskingForALeaseWhileTheRecoveryWaits) {
  begin_with();
  for (int i = 0; i < 20; ++i, run(10ms)) call(*other, Get{elsewhere});
  write_without_commit();
  agent(0).pause();  // So its lease must be waited out.
  leader().kill();
  ServerProcess& next = leader();
  ASSERT_TRUE(run_until([&] { return next.raft().commit_index() >= next.raft().term_start(); }, 1s));
  EXPECT_THAT(next.core().counters().heartbeats, testing::AllOf(testing::Ge(1), testing::Le(4)));
  agent(0).resume();
}

TEST_P(Escrow, ASlowKeeperIsReplacedAndAQuickOneStays) {
  begin_with();
  const EscrowId first = leader().raft().escrow().id;
  keep_writing(*writer, 10s);
  EXPECT_EQ(leader().raft().escrow().id, first);
  ServerProcess& slow = keeper();
  slow.slow_disk(20ms);
  keep_writing(*writer, 2s);
  EXPECT_NE(&keeper(), &slow);
  write_without_commit();
}

TEST_P(Escrow, AKeeperWhoseDiskHangsIsReplaced) {
  begin_with();
  keep_writing(*writer, 3s);
  ServerProcess& hung = keeper();
  hung.stall_log(60s);
  keep_writing(*writer, 3s);
  EXPECT_NE(&keeper(), &hung);
}

TEST_P(Escrow, AHandOverRecoversNothingAndSoWaitsForNothing) {
  begin_with();
  ServerProcess& target = keeper();
  world().network().cut(agent(0), leader());
  start(*writer, set("only deposited"));
  run(20ms);
  world().admin().give({"transfer", target.id().value});
  ASSERT_TRUE(run_until([&] { return target.leads(); }, 2s));
  EXPECT_TRUE(run_until([&] { return target.raft().commit_index() >= target.raft().term_start(); }, 100ms));
  EXPECT_EQ(tally("requests recovered without a receipt"), 0);
}

TEST_P(Escrow, NoneOpensWhereTheDiskIsSlowerThanTheNetwork) {
  sim::Setup setup = quiet();
  setup.weather.latency = 20us;
  setup.sync_time = 4ms;
  begin(setup);
  world().admin().give({"transfer", 2});
  run(5s);
  EXPECT_FALSE(leader().raft().escrow().id);
}

}  // namespace
}  // namespace larch::sim
