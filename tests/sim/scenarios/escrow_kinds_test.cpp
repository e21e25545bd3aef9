#include "sim/scenarios/scenario.h"

// Escrow for requests that change more than one key, or whose replies depend on the database or the lock
// table. While nothing commits, only escrow can answer, so whatever is answered then took one trip.
namespace larch::sim {
namespace {

class EscrowKinds : public Scenario {
 protected:
  void begin_with(sim::Setup setup = quiet()) {
    setup.weather.latency = 2ms;
    begin(setup);
    writer = &open(0);
    other = &open(1);
    ASSERT_TRUE(call(*writer, set(counter, "10")).ok());
    ASSERT_TRUE(call(*other, set(chart.child(1), "old")).ok());
    run(1s);
    ASSERT_TRUE(leader().raft().escrow().id);
    old = &leader();
    keeper = &world().server(old->raft().escrow().keepers.at(0));
  }
  static Command set(const Key& key, const std::string& value) { return Update(Set{key, value}); }
  Result told(Caller& caller, const Command& command) { return await(start(caller, command), 40ms); }
  // The other session's call reaches the keeper, and never the leader.
  Pending deposit_alone(const Command& command) {
    world().network().cut(agent(1), *old);
    Pending pending = start(*other, command);
    run(10ms);
    return pending;
  }
  // The other session's call reaches the leader, and never the keeper.
  Pending log_alone(const Command& command) {
    world().network().cut(agent(1), *keeper);
    Pending pending = start(*other, command);
    run(10ms);
    return pending;
  }
  void lose_leader() {
    old->cut_power();
    old->swap_folder({});
  }
  std::optional<std::string> value_of(const Key& key) { return call(open(1), Get{key}).value; }

  const Key counter = Key::of("N");
  const Key chart = Key::of("E", 1);
  const Command increment = Update(Increment{counter});
  Caller* writer = nullptr;
  Caller* other = nullptr;
  ServerProcess* old = nullptr;  // The first leader.
  ServerProcess* keeper = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, EscrowKinds, some_seeds());

TEST_P(EscrowKinds, EachKindIsToldAndOutlivesTheLeaderAndItsCaller) {
  begin_with();
  stop_commits();
  const Result grant = told(*writer, Lock{{chart}});
  EXPECT_TRUE(grant.ok());
  EXPECT_GT(grant.number, 0);
  EXPECT_EQ(told(*writer, increment).value, "11");
  EXPECT_TRUE(is_told(*writer, Update(Kill{chart})));
  EXPECT_TRUE(is_told(*writer, Atomic{{}, {Set{chart.child(2), "a"}, Set{chart.child(3), "b"}}}));
  EXPECT_TRUE(is_told(*writer, Update(Zkill{chart.child(3)})));
  const Result group =
      told(*writer, Atomic{{{Key::of("F"), larch::Test::absent}}, {Increment{Key::of("G"), "5"}}});
  ASSERT_TRUE(group.ok());
  EXPECT_EQ((*group.nodes.begin()).value, "5");

  world().clients().front().pause();
  lose_leader();
  EXPECT_EQ(call(*other, lock_now(chart)).status, Status::lock_timeout);
  EXPECT_EQ(value_of(counter), "11");
  EXPECT_EQ(value_of(chart.child(1)), std::nullopt);
  EXPECT_EQ(value_of(chart.child(2)), "a");
  EXPECT_EQ(value_of(chart.child(3)), std::nullopt);
  EXPECT_EQ(value_of(Key::of("G")), "5");
}

TEST_P(EscrowKinds, APipelineIsToldWholeThoughItWritesOneKeyAgainAndAgain) {
  begin_with();
  stop_commits();
  std::vector<Pending> calls{start(*writer, UnlockAll{})};
  for (int i = 1; i <= 20; ++i) calls.push_back(start(*writer, set(chart, std::to_string(i))));
  calls.push_back(start(*writer, increment));
  calls.push_back(start(*writer, Lock{{chart}}));
  run(20ms);
  for (const Pending& each : calls) EXPECT_TRUE(await(each, 0ms).ok());
  world().clients().front().pause();
  lose_leader();
  EXPECT_EQ(value_of(chart), "20");
  EXPECT_EQ(value_of(counter), "11");
}

TEST_P(EscrowKinds, ASessionsCallsOnOneKeyEachGetAReceipt) {
  begin_with();
  const uint64_t before = old->core().counters().receipts;
  constexpr uint64_t kTurns = 20;
  for (uint64_t turn = 0; turn < kTurns; ++turn) {
    ASSERT_TRUE(call(*writer, Lock{{counter}}).ok());
    ASSERT_TRUE(call(*writer, increment).ok());
    ASSERT_TRUE(call(*writer, Unlock{{counter}}).ok());
  }
  EXPECT_EQ(old->core().counters().receipts - before, 3 * kTurns);
}

TEST_P(EscrowKinds, TwoSessionsThatTakeTurnsAtAQuietCounterAreBothTold) {
  begin_with();
  for (int turn = 0; turn < 10; ++turn, run(20ms))
    ASSERT_TRUE(call(turn % 2 == 0 ? *writer : *other, increment).ok());
  EXPECT_EQ(keeper->core().counters().deposits_refused, 0);
}

TEST_P(EscrowKinds, NoSumIsToldBehindAnUnappliedWrite) {
  begin_with();
  stop_commits();
  ASSERT_TRUE(is_told(*writer, set(counter, "20")));
  const Pending sum = start(*writer, increment);
  run(40ms);
  EXPECT_FALSE(sum->has_value());
  world().heal();
  EXPECT_EQ(await(sum).value, "21");
}

TEST_P(EscrowKinds, NoSumIsToldBehindAnIncrementThatOnlyTheKeeperHas) {
  begin_with();
  stop_commits();
  const Pending first = deposit_alone(increment);
  const Pending second = start(*writer, increment);
  run(40ms);
  EXPECT_FALSE(second->has_value());
  lose_leader();
  EXPECT_NE(await(first).value, await(second).value);
  EXPECT_EQ(value_of(counter), "12");
}

TEST_P(EscrowKinds, NoSumIsToldIfTheKeeperHasTheIncrementsInAnotherOrder) {
  begin_with();
  stop_commits();
  const Pending first = deposit_alone(increment);
  old->stall_log(40ms);
  const Pending second = start(*writer, increment);
  run(10ms);
  world().network().mend(agent(1), *old);
  run(60ms);
  EXPECT_FALSE(second->has_value());
  lose_leader();
  EXPECT_NE(await(first).value, await(second).value);
}

// Replayed ahead of the set, it would remove a sibling that readers have since seen.
TEST_P(EscrowKinds, NoSetIsToldBehindAKillThatOnlyTheKeeperHas) {
  begin_with();
  stop_commits();
  deposit_alone(Update(Kill{chart}));
  EXPECT_FALSE(is_told(*writer, set(chart.child(2), "new")));
}

TEST_P(EscrowKinds, ASetIsToldOverALoneSetThatOnlyTheKeeperHas) {
  begin_with();
  stop_commits();
  const Pending first = deposit_alone(set(chart, "first"));
  EXPECT_TRUE(is_told(*writer, set(chart, "second")));
  lose_leader();
  EXPECT_TRUE(await(first).ok());
  EXPECT_EQ(value_of(chart), "second");
}

TEST_P(EscrowKinds, NoWriteIsToldOverTheConditionOfAToldGroup) {
  begin_with();
  stop_commits();
  ASSERT_TRUE(is_told(*other, Atomic{{{counter, larch::Test::equals, "10"}}, {Set{chart, "booked"}}}));
  EXPECT_FALSE(is_told(*writer, set(counter, "0")));
}

TEST_P(EscrowKinds, ARunningMergeStopsOnlyTheKillsAndGroupsThatTouchIt) {
  sim::Setup setup = quiet();
  setup.state.small_merge.nodes = 1;
  setup.state.merge_step.nodes = 1;
  setup.server.merge_pause = 1s;
  begin_with(setup);
  for (int field = 2; field < 10; ++field) ASSERT_TRUE(call(*other, set(chart.child(field), "7")).ok());
  ASSERT_TRUE(call(*other, Merge{Key::of("F"), chart}).ok());
  run(20ms);
  stop_commits();
  EXPECT_TRUE(is_told(*writer, Update(Kill{counter})));
  EXPECT_EQ(told(*writer, Update(Increment{Key::of("F", 9)})).value, "8");
  EXPECT_FALSE(is_told(*writer, Update(Kill{chart})));
}

TEST_P(EscrowKinds, NoLockIsToldBehindAConflictingOneThatOnlyTheKeeperOrOnlyTheLeaderHas) {
  begin_with();
  Caller& reader = open(0);
  ASSERT_TRUE(call(reader, Get{counter}).ok());
  stop_commits();
  const Lock whole{{chart.parent()}, LockMode::shared, 0ms};
  GetParam() % 2 == 0 ? deposit_alone(whole) : log_alone(whole);
  EXPECT_TRUE(is_told(reader, Lock{{chart}, LockMode::shared}));
  EXPECT_FALSE(is_told(*writer, lock_now(Key::of("E", 2))));
}

// Were the third session's unlock replayed first, the waiter would get the whole global.
TEST_P(EscrowKinds, NoLockIsToldBelowAWaiter) {
  begin_with();
  Caller& third = open(1);
  ASSERT_TRUE(call(third, Lock{{Key::of("E", 2)}}).ok());
  start(*other, Lock{{chart.parent()}, LockMode::exclusive, 2s});
  run(50ms);
  stop_commits();
  EXPECT_FALSE(is_told(*writer, Lock{{chart}}));
}

// The followers have the call that will wait, and not the one behind it. Their replay skips a lock below a
// waiter, though both are shared.
TEST_P(EscrowKinds, NoSharedLockIsToldBelowASharedCallThatMayYetWait) {
  begin_with();
  Caller& third = open(1);
  ASSERT_TRUE(call(third, Lock{{Key::of("E", 2)}}).ok());
  run(50ms);
  for (const size_t which : {0, 1}) world().network().cut(follower(which), *old);
  const Pending wait = start(*other, Lock{{chart.parent()}, LockMode::shared, 2s});
  run(20ms);
  stop_commits();
  const Pending grant = start(*writer, Lock{{chart}, LockMode::shared});
  run(40ms);
  lose_leader();
  ASSERT_TRUE(await(grant).ok());
  ASSERT_EQ(await(wait).status, Status::lock_timeout);
  EXPECT_EQ(call(third, lock_now(chart)).status, Status::lock_timeout);
}

TEST_P(EscrowKinds, AGrantAfterAnExpiryWaitsForItsCommit) {
  begin_with();
  ASSERT_TRUE(call(*other, Lock{{chart}}).ok());
  world().clients().back().pause();
  run(11s);
  stop_commits();
  const Pending grant = start(*writer, Lock{{chart}});
  run(40ms);
  EXPECT_FALSE(grant->has_value());
  world().heal();
  EXPECT_TRUE(await(grant).flag);
}

// The keeper's store lags, so it still has the heir's lock call. Replayed, that would restart the wait's
// timeout.
TEST_P(EscrowKinds, TheDepositOfAWaitDoesNotUndoItsEarlyGrant) {
  begin_with();
  ASSERT_TRUE(call(*writer, Lock{{chart}}).ok());
  run(50ms);
  keeper->stall_store(900ms);
  const Pending grant = start(*other, Lock{{chart}, LockMode::exclusive, 1500ms});
  run(50ms);
  stop_commits();
  world().network().cut(agent(0), *keeper);
  start(*writer, Unlock{{chart}});
  ASSERT_TRUE(await(grant, 40ms).ok());
  world().clients().front().pause();
  lose_leader();
  run(4s);
  world().clients().front().resume();
  EXPECT_TRUE(call(*other, set(chart, "heir's")).ok());
}

// The keeper has no room for the first write, and takes the second once it has applied the first. The
// leader's store is slower. Were the second answered at once, the first would be laid over it in the agent's
// cache.
TEST_P(EscrowKinds, AnAgentAnswersASessionsCallsInOrder) {
  sim::Setup setup = quiet();
  setup.raft.deposit_bytes = 500;
  begin_with(setup);
  const Key key = chart.child(1);
  ASSERT_TRUE(call(*writer, set(key, "cached")).ok());
  for (int i = 0; i < 40; ++i, run(5ms)) call(*writer, Get{chart.child(i % 4)});
  old->stall_store(150ms);
  start(*writer, set(key, std::string(600, 'x')));
  run(40ms);
  ASSERT_TRUE(call(*writer, set(key, "second")).ok());
  EXPECT_EQ(call(*writer, Get{key}).value, "second");
}

}  // namespace
}  // namespace larch::sim
