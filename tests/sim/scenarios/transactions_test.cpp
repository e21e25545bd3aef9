#include "sim/scenarios/transaction_story.h"

// The History checks each commit's reads at its place in the log, so these stories mostly set the stage.
namespace larch::sim {
namespace {

class Transactions : public TransactionStory {
 protected:
  void begin_with(sim::Setup setup = quiet()) {
    setup.weather.latency = 2ms;
    begin(setup);
    // Some simulated agents share no memory with their clients.
    for (AgentProcess& each : world().agents()) {
      while (!each.lease_table()) {
        each.cut_power();
        each.start();
      }
    }
    one = &program_at(0);
    other = &program_at(1);
    ASSERT_TRUE(call(one->caller, Atomic{.updates = {set(a, "0"), set(b, "0")}}).ok());
    run(1s);
  }
  void expect_one_of_two_to_commit(Program& second) {
    cache(*one, a);
    cache(second, b);
    read(*one, Get{a});
    read(second, Get{b});
    const Pending first_commit = start_commit(*one, {.updates = {set(b, "1")}});
    const Pending second_commit = start_commit(second, {.updates = {set(a, "1")}});
    EXPECT_EQ((std::set{await(first_commit).status, await(second_commit).status}),
              (std::set{Status::ok, Status::conflict}));
  }
  // Too many for a proof.
  void read_often(const Key& key) {
    for (size_t times = 0; times <= kMaxProofReads; ++times) read(*one, Get{key});
  }
  void write_elsewhere(const Key& root) {
    for (int64_t number = 0; number < 40; ++number)
      ASSERT_TRUE(call(other->caller, set(root.child(number), "x")).ok());
  }
  static sim::Setup with_short_window() {
    sim::Setup setup = quiet();
    setup.server.write_window = 8;
    return setup;
  }
  static void lose_leader(ServerProcess& old) {
    old.cut_power();
    old.swap_folder({});
  }

  Program* one = nullptr;
  Program* other = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Transactions, some_seeds());

TEST_P(Transactions, OfTwoThatEachWriteWhatTheOtherCachedOneCommits) {
  begin_with();
  expect_one_of_two_to_commit(*other);
}

TEST_P(Transactions, AlsoIfTheyShareAnAgentSoThatNothingIsRecalled) {
  begin_with();
  expect_one_of_two_to_commit(program_at(0));
}

TEST_P(Transactions, AConflictNamesTheWriteAndChangesNothing) {
  begin_with();
  read(*one, Get{a});
  ASSERT_TRUE(call(other->caller, set(a, "1")).ok());
  const Result result = commit(*one, {set(b, "1")});
  EXPECT_EQ(result.status, Status::conflict);
  EXPECT_EQ(result.key, a);
  EXPECT_EQ(value_of(b), "0");
}

TEST_P(Transactions, ASessionsOwnEarlierWritesAreNoConflict) {
  begin_with();
  cache(*one, a);
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(call(one->caller, set(a, "plain")).ok());
    for (int again = 0; again < 2; ++again) {
      one->transactor.forget();
      read(*one, Get{a});
      ASSERT_TRUE(commit(*one, {set(a, std::to_string(round))}).ok());
    }
  }
}

TEST_P(Transactions, NorIsAWriteBetweenTwoReadsToWhatOnlyTheSecondSees) {
  begin_with();
  read(*one, Get{a});
  ASSERT_TRUE(call(other->caller, set(b, "1")).ok());
  EXPECT_EQ(read(*one, Get{b}).value, "1");
  EXPECT_TRUE(commit(*one, {set(a, "1")}).ok());
}

TEST_P(Transactions, ANewNodeInAGapThatWasReadIsAConflict) {
  begin_with();
  EXPECT_TRUE(read(*one, Order{Key::of("E", 1)}).key.empty());
  ASSERT_TRUE(call(other->caller, set(Key::of("E", 2, 2), "new")).ok());
  EXPECT_EQ(commit(*one, {set(b, "1")}).status, Status::conflict);
}

TEST_P(Transactions, OnlyARemovalConflictsWithHavingSeenThatASubtreeExists) {
  begin_with();
  EXPECT_EQ(read(*one, Data{Key::of("E")}).number, 10U);
  ASSERT_TRUE(call(other->caller, set(a, "1")).ok());
  EXPECT_TRUE(commit(*one, {set(b, "1")}).ok());
  ASSERT_TRUE(call(other->caller, Update(Zkill{a})).ok());
  EXPECT_EQ(commit(*one, {set(b, "2")}).status, Status::conflict);
}

TEST_P(Transactions, OneThatOnlyReadsCopiesTakesNoTripUnlessOneIsRecalled) {
  begin_with();
  cache(*one, a);
  cache(*one, b);
  read(*one, Get{a});
  read(*one, Get{b});
  EXPECT_TRUE(await(start_commit(*one, {}), 0ms).ok());

  one->transactor.forget();
  read(*one, Get{a});
  ASSERT_TRUE(call(other->caller, Atomic{.updates = {set(a, "1"), set(b, "1")}}).ok());
  cache(*one, b);
  read(*one, Get{b});
  EXPECT_EQ(commit(*one, {}).status, Status::conflict);
}

TEST_P(Transactions, ALongOneOutlivesTheWindowIfItsCopiesHold) {
  begin_with(with_short_window());
  cache(*one, a);
  read_often(a);
  write_elsewhere(Key::of("E", 2));
  run(1s);
  EXPECT_TRUE(commit(*one, {set(b, "1")}).ok());
}

TEST_P(Transactions, OrIfItReadLittle) {
  sim::Setup setup = with_short_window();
  setup.agent.cache_bytes = 0;
  begin_with(setup);
  read(*one, Get{a});
  write_elsewhere(a);
  EXPECT_TRUE(commit(*one, {set(b, "1")}).ok());
}

TEST_P(Transactions, OrIfOnlyTheNodesOfAMergeHaveFilledIt) {
  sim::Setup setup = with_short_window();
  setup.agent.cache_bytes = 0;
  begin_with(setup);
  write_elsewhere(Key::of("G"));
  read_often(a);
  ASSERT_TRUE(call(other->caller, Merge{Key::of("E", 2), Key::of("G")}).ok());
  EXPECT_TRUE(commit(*one, {set(b, "1")}).ok());
}

TEST_P(Transactions, ButAForgottenWriteStillConflicts) {
  begin_with(with_short_window());
  read_often(a);
  ASSERT_TRUE(call(other->caller, set(a, "1")).ok());
  write_elsewhere(Key::of("G"));
  EXPECT_EQ(commit(*one, {set(b, "1")}).status, Status::conflict);
}

TEST_P(Transactions, ANewLeaderTestsTheLastOnesReadsByValue) {
  begin_with();
  for (int times = 0; times < 50; ++times) call(other->caller, set(Key::of("G"), "x"));
  read(*one, Get{a});
  read(*other, Get{b});
  lose_leader(leader());
  EXPECT_TRUE(commit(*one, {set(b, "1")}).ok());
  EXPECT_EQ(commit(*other, {set(a, "1")}).status, Status::conflict);
}

TEST_P(Transactions, OneWhoseLockIsHeldChangesNothing) {
  begin_with();
  ASSERT_TRUE(call(other->caller, Lock{{a.parent()}}).ok());
  const Commit locked{.updates = {set(a, "1")}, .locks = {Lock{{a}}, Unlock{{a}}}};
  EXPECT_EQ(await(start_commit(*one, locked)).status, Status::conflict);
  EXPECT_EQ(value_of(a), "0");
  ASSERT_TRUE(call(other->caller, UnlockAll{}).ok());
  EXPECT_TRUE(await(start_commit(*one, locked)).ok());
}

TEST_P(Transactions, ASaveIsToldFromEscrowAndOutlivesTheLeaderAndItsCaller) {
  begin_with();
  Commit save;
  for (int64_t node = 0; node < 1000; ++node) read(*one, Get{Key::of("DD", node % 20, node, "definition")});
  for (int64_t node = 0; node < 50; ++node) save.updates.push_back(set(a.child(node), std::string(60, 'v')));
  for (int64_t name = 0; name < 5; ++name) save.locks.emplace_back(Lock{{Key::of("L", name)}});
  for (int64_t name = 0; name < 5; ++name) save.locks.emplace_back(Unlock{{Key::of("L", name)}});
  ServerProcess& old = leader();
  stop_commits();
  EXPECT_TRUE(await(start_commit(*one, save), 40ms).ok());
  world().clients().front().pause();
  lose_leader(old);
  EXPECT_TRUE(call(other->caller, Get{a.child(49)}).value);
}

TEST_P(Transactions, AStaleDepositThatNoLeaderSawFailsItsReplay) {
  begin_with();
  read(*one, Get{a});
  ASSERT_TRUE(call(other->caller, set(a, "1")).ok());
  run(50ms);
  world().network().cut(agent(0), leader());
  const Pending stale = start_commit(*one, {.updates = {set(b, "1")}});
  run(20ms);
  lose_leader(leader());
  EXPECT_EQ(await(stale).status, Status::conflict);
}

TEST_P(Transactions, NoneIsToldBehindAWriteOfItsReadsThatOnlyTheKeeperHas) {
  begin_with();
  read(*one, Get{a});
  ServerProcess& old = leader();
  stop_commits();
  world().network().cut(agent(1), old);
  start(other->caller, set(a, "1"));
  run(10ms);
  const Pending overtaken = start_commit(*one, {.updates = {set(b, "1")}});
  EXPECT_FALSE(await(overtaken, 40ms).ok());
  lose_leader(old);
  run(3s);
  EXPECT_EQ(await(overtaken).status, Status::conflict);
}

TEST_P(Transactions, NorBehindOneThatTheLeaderHasLoggedAfterIt) {
  sim::Setup setup = quiet();
  setup.agent.cache_bytes = 0;
  begin_with(setup);
  read(*one, Get{a});
  ServerProcess& old = leader();
  stop_commits();
  world().network().cut(agent(1), old);
  start(other->caller, set(a, "1"));
  run(10ms);
  old.stall_log(40ms);
  const Pending overtaken = start_commit(*one, {.updates = {set(b, "1")}});
  run(10ms);
  world().network().mend(agent(1), old);
  EXPECT_FALSE(await(overtaken, 60ms).ok());
  lose_leader(old);
  run(3s);
  EXPECT_EQ(await(overtaken).status, Status::conflict);
}

TEST_P(Transactions, OneInPartsAppliesOnceThoughItsLeaderIsLostAmongThem) {
  sim::Setup setup = quiet();
  setup.server.flush_after_entries = 1;
  begin_with(setup);
  Commit many;
  many.updates.assign(200, Increment{a});
  const server::Counters& counters = leader().core().counters();
  const uint64_t cut_at = counters.requests + 40 * GetParam();
  const Pending large = start_commit(*one, many, true);
  ASSERT_TRUE(run_until([&] { return counters.requests >= cut_at; }, 1s));
  run(2ms * (5 - GetParam()));
  EXPECT_FALSE(large->has_value());
  for (ServerProcess& server : world().servers()) server.cut_power();
  world().heal();
  EXPECT_TRUE(await(large, 10s).ok());
  EXPECT_EQ(value_of(a), "200");
}

}  // namespace
}  // namespace larch::sim
