#include "sim/scenarios/scenario.h"

// Escrow where it meets something else: further failures, changes of members, locks, leases and limits.
namespace larch::sim {
namespace {

class EscrowEdges : public Scenario {
 protected:
  void begin_with(size_t servers = 3, sim::Setup setup = quiet()) {
    setup.servers = servers;
    setup.weather.latency = 2ms;
    begin(setup);
    writer = &open(0);
    other = &open(1);
    ASSERT_TRUE(call(*writer, Lock{{key}}).ok());
    ASSERT_TRUE(call(*other, Get{Key::of("Z")}).ok());
    run(1s);
    ASSERT_TRUE(leader().raft().escrow().id);
    old = &leader();
    for (size_t i = 0; i + 1 < servers; ++i) {
      const bool keeps = std::ranges::count(old->raft().escrow().keepers, follower(i).id()) > 0;
      (keeps ? keepers : bystanders).push_back(&follower(i));
    }
  }
  void write_without_commit() {
    cut_from_servers(*old);
    ASSERT_TRUE(is_told(*writer, set("told")));
  }
  // From the instant of its election, nobody hears from it.
  ServerProcess& silence_next_leader() {
    const Term term = leader().raft().term();
    const auto elected = [&] { return world().leader() != nullptr && leader().raft().term() > term; };
    for (const Time end = now() + 5s; !elected() && now() < end;) run(100us);
    EXPECT_TRUE(elected());
    isolate(leader());
    return leader();
  }
  static void lose_disk(ServerProcess& server, const Folder& left = {}) {
    server.cut_power();
    server.swap_folder(left);
  }
  void order(const char* verb, const ServerProcess& server) {
    world().admin().give({verb, server.id().value});
  }
  void expect_value(const std::string& value) { EXPECT_EQ(call(*other, Get{key}).value, value); }
  Command set(const std::string& value) const { return Update(Set{key, value}); }
  ClientProcess& writers_process() { return world().clients().front(); }
  void wait_until_the_writers_lease_nearly_ends() {
    writers_process().pause();
    const auto nearly_ends = [](const state::SessionInfo& session) { return session.lease_left <= 260ms; };
    ASSERT_TRUE(run_until([&] { return std::ranges::any_of(old->machine().sessions(), nearly_ends); }, 11s));
  }

  const Key key = Key::of("E", 1);
  Caller* writer = nullptr;
  Caller* other = nullptr;
  ServerProcess* old = nullptr;  // The first leader.
  std::vector<ServerProcess*> keepers;
  std::vector<ServerProcess*> bystanders;
};
INSTANTIATE_TEST_SUITE_P(Seeds, EscrowEdges, some_seeds());

TEST_P(EscrowEdges, AWriteOutlivesTheLeaderThatRecoveredItToo) {
  begin_with(5);
  write_without_commit();
  ServerProcess& second = silence_next_leader();
  lose_disk(*old);
  lose_disk(second);
  expect_value("told");
}

// The old leader's log is cut back by the recovering entry, which is then the only copy among the voters.
TEST_P(EscrowEdges, AWriteOutlivesItsKeeperOnceTheOldLeaderFollows) {
  begin_with();
  write_without_commit();
  const Term term = old->raft().term();
  ASSERT_TRUE(run_until([&] { return world().leader() != nullptr && leader().raft().term() > term; }, 5s));
  world().heal();
  run(GetParam() * 4ms);
  lose_disk(*keepers[0]);
  expect_value("told");
}

TEST_P(EscrowEdges, AKeepersOldDiskDoesNotHideWhatTheOtherKeeperHas) {
  begin_with(5);
  cut_from_servers(*old);
  ASSERT_TRUE(is_told(*writer, set("first")));
  ServerProcess& forgetful = *keepers[GetParam() % 2];
  const Folder before = forgetful.folder();
  ASSERT_TRUE(is_told(*writer, Update(Set{Key::of("E", 2), "second"})));
  ASSERT_TRUE(is_told(*writer, Unlock{{key}}));
  lose_disk(*old);
  lose_disk(forgetful, before);
  for (ServerProcess& server : world().servers()) server.cut_power();
  world().heal();
  EXPECT_TRUE(call(*other, lock_now(key)).ok());
  expect_value("first");
  EXPECT_EQ(call(*other, Get{Key::of("E", 2)}).value, "second");
}

// The keeper's receipt outlasts the disk that it spoke for, and the leader's comes long after.
TEST_P(EscrowEdges, AReceiptFromADiskThatWasSinceLostCountsForNothing) {
  begin_with();
  world().network().cut(agent(0), *old);
  const Pending write = start(*writer, set("late"));
  run(15ms);
  lose_disk(*keepers[0]);
  keepers[0]->start();
  ASSERT_TRUE(run_until([&] { return keepers[0]->raft().verified(); }, 1s));
  cut_from_servers(*old);
  world().network().mend(agent(0), *old);
  run(40ms);
  lose_disk(*old);
  EXPECT_TRUE(await(write).ok());
  expect_value("late");
}

TEST_P(EscrowEdges, AWriteOutlivesTheRemovalOfItsKeeperAndThenItsLeader) {
  begin_with(5);
  write_without_commit();
  old->raft().remove_member(keepers[0]->id());
  EXPECT_FALSE(old->raft().escrow().id);
  EXPECT_FALSE(is_told(*writer, Unlock{{key}}));
  keepers[0]->cut_power();
  lose_disk(*old);
  expect_value("told");
}

TEST_P(EscrowEdges, FourVotersHaveTwoKeepers) {
  begin_with();
  ServerProcess& fourth = world().servers().at(3);
  fourth.set_in_service(true);
  if (!fourth.running()) fourth.start();
  order("member_add", fourth);
  ASSERT_TRUE(run_until([&] { return world().admin().idle(); }, 5s));
  run(1s);
  EXPECT_EQ(leader().raft().escrow().keepers.size(), 2);
  write_without_commit();
  lose_disk(*old);
  expect_value("told");
}

// The target of a transfer asks for no deposits, so nothing may be told once it has been asked to stand.
TEST_P(EscrowEdges, AWriteIsNotLostToATransferThatBeginsLate) {
  begin_with();
  ServerProcess& target = GetParam() % 2 == 0 ? *keepers[0] : *bystanders[0];
  order("transfer", target);
  for (const Time end = now() + 2s; old->raft().lease_until() != Instant::min() && now() < end;) run(100us);
  ASSERT_TRUE(old->leads());
  cut_from_servers(*old);
  target.pause();
  const Pending write = start(*writer, set("after"));
  run(280ms);
  EXPECT_FALSE(write->has_value());
  target.resume();
  lose_disk(*old);
  EXPECT_TRUE(await(write).ok());
  expect_value("after");
}

TEST_P(EscrowEdges, AFullKeeperGivesNoReceiptAndHasRoomAgainAfterTheCommit) {
  sim::Setup setup = quiet();
  setup.raft.deposit_bytes = 1000;
  begin_with(3, setup);
  const auto large = [](int64_t number) { return Update(Set{Key::of("L", number), std::string(600, 'x')}); };
  cut_from_servers(*old);
  ASSERT_TRUE(is_told(*writer, large(1)));
  const Pending second = start(*writer, large(2));
  run(40ms);
  EXPECT_FALSE(second->has_value());
  world().heal();
  EXPECT_TRUE(await(second).ok());
  run(200ms);
  cut_from_servers(*old);
  EXPECT_TRUE(is_told(*writer, large(3)));
}

TEST_P(EscrowEdges, EveryKindOfReadSeesAToldWriteOrWaits) {
  begin_with();
  const std::vector<Read> reads = {Get{key},
                                   Data{Key::of("E")},
                                   Order{Key::of("E", 0)},
                                   Query{Key::of("E")},
                                   Order{Key::of("E", 9), true},
                                   Query{Key::of("E", 9), true}};
  std::vector<Caller*> readers;
  for (const Read& read : reads) {
    readers.push_back(&open(readers.size() % 2));
    ASSERT_TRUE(call(*readers.back(), read).ok());
  }
  write_without_commit();
  std::vector<Pending> answers;
  for (size_t i = 0; i < reads.size(); ++i) answers.push_back(start(*readers[i], reads[i]));
  run(50ms);
  lose_disk(*old);
  for (size_t i = 0; i < reads.size(); ++i) EXPECT_EQ(await(answers[i]), call(*other, reads[i])) << i;
  expect_value("told");
}

TEST_P(EscrowEdges, AReadThroughAFollowerSeesAToldWrite) {
  begin_with();
  cut_both_ways(agent(1), *old);
  run(3s);
  ASSERT_TRUE(call(*other, Get{Key::of("Y")}).ok());
  old->stall_store(200ms);
  keepers[0]->stall_store(200ms);
  bystanders[0]->stall_store(200ms);
  ASSERT_TRUE(is_told(*writer, set("told")));
  expect_value("told");
}

TEST_P(EscrowEdges, AnHeirGetsTheLockAndItsHoldersToldWriteThoughTheLeaderIsLost) {
  begin_with();
  const Pending grant = start(*other, Lock{{key}});
  run(100ms);
  write_without_commit();
  ASSERT_TRUE(is_told(*writer, Unlock{{key}}));
  writers_process().kill();
  lose_disk(*old);
  const Result granted = await(grant);
  EXPECT_TRUE(granted.ok());
  EXPECT_FALSE(granted.flag);
  expect_value("told");
}

// The heir's write is deposited before the log has its grant.
TEST_P(EscrowEdges, AnEarlyGrantAndItsHeirsWriteAreRecoveredInOrder) {
  begin_with();
  const Pending grant = start(*other, Lock{{key}});
  run(100ms);
  cut_from_servers(*old);
  ASSERT_TRUE(is_told(*writer, set("holder's")));
  world().heal();
  run(50ms);
  cut_from_servers(*old);
  start(*writer, Unlock{{key}});
  ASSERT_TRUE(await(grant, 40ms).ok());
  const Pending write = start(*other, set("heir's"));
  run(20ms);
  writers_process().pause();
  lose_disk(*old);
  EXPECT_TRUE(await(write).ok());
  expect_value("heir's");
}

// The leader never hears of the write, and so expires its session. The keeper must not bring it back.
TEST_P(EscrowEdges, ADepositOfASessionThatThenExpiredNeverApplies) {
  begin_with();
  world().network().cut(agent(0), *old);
  start(*writer, set("too late"));
  run(20ms);
  agent(0).kill();
  writers_process().pause();
  keepers[0]->stall_store(20s);  // So it keeps the deposit.
  ASSERT_TRUE(await(start(*other, Lock{{key}}), 15s).ok());
  EXPECT_FALSE(keepers[0]->folder().log.deposits.kept.empty());
  ASSERT_TRUE(call(*other, set("next holder's")).ok());
  old->cut_power();
  EXPECT_EQ(await(start(*other, Get{key}), 30s).value, "next holder's");
}

// Its ping is lost with the leader, and so little of its lease is left that the new leader soon ends it.
TEST_P(EscrowEdges, AWriteToldJustBeforeItsLeaseEndsIsRecoveredAheadOfTheExpiry) {
  const bool lengthens = GetParam() % 2 == 0;
  sim::Setup setup = quiet();
  if (!lengthens) setup.format = state::kFormat7;
  begin_with(3, setup);
  wait_until_the_writers_lease_nearly_ends();
  cut_from_servers(*old);
  start(*writer, set("told"));
  writers_process().resume();
  run(40ms);
  writers_process().kill();
  lose_disk(*old);
  expect_value("told");
  EXPECT_EQ(tally("requests recovered after a receipt"), 1);
  EXPECT_TRUE(await(start(*other, Lock{{key}}), lengthens ? 5300ms : 2300ms).ok());
}

TEST_P(EscrowEdges, NothingIsToldBehindAnExpiryThatHasNotApplied) {
  begin_with();
  wait_until_the_writers_lease_nearly_ends();
  for (ServerProcess& server : world().servers()) server.stall_store(600ms);
  run(400ms);
  const Pending write = start(*writer, set("too late"));
  writers_process().resume();
  EXPECT_EQ(await(write).status, Status::expired);
}

TEST_P(EscrowEdges, NothingIsToldBeforeTheLeadersOwnSync) {
  begin_with();
  cut_from_servers(*old);
  old->stall_log(200ms);
  const Pending write = start(*writer, set("told"));
  run(190ms);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(await(write, 40ms).ok());
}

TEST_P(EscrowEdges, ToldWritesAreRecoveredHoweverFullTheyMakeTheEntry) {
  sim::Setup setup = quiet();
  setup.state.entry_output_for_writes = 1;
  begin_with(3, setup);
  cut_from_servers(*old);
  ASSERT_TRUE(is_told(*writer, Update(Set{Key::of("F"), "first"})));
  ASSERT_TRUE(is_told(*writer, set("second")));
  lose_disk(*old);
  expect_value("second");
}

TEST_P(EscrowEdges, AWriteToASourceThatHasBeenCheckedTakesEffectAndIsMerged) {
  sim::Setup setup = quiet();
  setup.state.small_merge.nodes = 1;
  begin_with(3, setup);
  const std::string subscript(600, 'x');
  ASSERT_TRUE(call(*other, set("before")).ok());
  ASSERT_TRUE(call(*other, Update(Set{Key::of("E", subscript), "so the merge must check its keys"})).ok());
  ASSERT_TRUE(call(*other, Update(Set{Key::of("E", 1, 1), "child"})).ok());
  const Pending merge = start(*other, Merge{Key::of("F", subscript), key});
  run(1ms);
  world().clients().back().pause();
  run(1s);
  ASSERT_FALSE(merge->has_value());
  ASSERT_TRUE(is_told(*writer, set("in the source")));
  world().clients().back().resume();
  ASSERT_TRUE(await(merge).ok());
  EXPECT_EQ(call(*writer, Get{Key::of("F", subscript)}).value, "in the source");
}

// A keeper of the next one would throw away what it keeps for the last.
TEST_P(EscrowEdges, TheNextEscrowWaitsForAllThatTheLastOneCoveredToCommit) {
  begin_with();
  cut_both_ways(*old, *keepers[0]);
  bystanders[0]->stall_log(700ms);
  ASSERT_TRUE(is_told(*writer, set("told")));
  run(500ms);
  ASSERT_TRUE(old->leads());
  EXPECT_FALSE(old->raft().escrow().id);
  run(300ms);
  EXPECT_EQ(old->raft().escrow().keepers, std::vector{bystanders[0]->id()});
}

TEST_P(EscrowEdges, AKeeperRefusesDepositsOfAnEarlierEscrowOrTermAndAllWhileUnverified) {
  begin_with();
  ServerProcess& keeper = *keepers[0];
  const auto takes = [&](EscrowId escrow) { return keeper.raft().deposit(escrow, {}).has_value(); };
  const EscrowId first = old->raft().escrow().id;
  cut_both_ways(*old, *bystanders[0]);
  keeper.kill();
  keeper.start();
  run(600ms);
  const EscrowId second = old->raft().escrow().id;
  ASSERT_GT(second, first);
  ASSERT_TRUE(call(*writer, set("told")).ok());
  EXPECT_FALSE(takes(first));

  world().heal();
  run(100ms);
  keeper.cut_power();
  keeper.start();
  EXPECT_FALSE(takes(second));

  ASSERT_TRUE(run_until([&] { return keeper.raft().verified(); }, 1s));
  order("transfer", *bystanders[0]);
  ASSERT_TRUE(run_until([&] { return keeper.raft().term() > second.term; }, 2s));
  EXPECT_FALSE(takes(second));
}

}  // namespace
}  // namespace larch::sim
