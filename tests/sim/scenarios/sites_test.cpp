#include "sim/scenarios/scenario.h"
#include "support/known_issue.h"

namespace larch::sim {
namespace {

using consensus::Role;

// A round trip between two sites takes 20 ms.
class Sites : public Scenario {
 protected:
  static sim::Setup laid_out(std::string_view layout) {
    sim::Setup setup = quiet();
    setup.lay_out(layout);
    setup.between_sites = 10ms;
    return setup;
  }
  // So that a short absence outlasts the log.
  static sim::Setup with_short_log(sim::Setup setup) {
    setup.raft.retained_bytes = setup.raft.arbiter_bytes = 0;
    setup.raft.hold_grace = 1s;
    setup.server.flush_after_entries = setup.server.batches_per_durable_check = 1;
    return setup;
  }

  ServerProcess& server(uint64_t id) { return world().server({id}); }
  const consensus::Membership& members() { return world().log().membership(); }
  std::string leading_site() { return world().setup().place_of(leader().id()).site; }

  void lose(const std::string& site) { std::ranges::for_each(world().servers_at(site), &Process::cut_power); }
  void revive(const std::string& site) { std::ranges::for_each(world().servers_at(site), &Process::start); }
  void split(const std::string& site, const std::string& other_site) {
    for (Process* one : world().servers_at(site)) {
      for (Process* other : world().servers_at(other_site)) cut_both_ways(*one, *other);
    }
  }
  static void reboot(ServerProcess& machine, const std::optional<Folder>& disk = {}) {
    machine.cut_power();
    if (disk) machine.swap_folder(*disk);
    machine.start();
  }

  std::shared_ptr<bool> give(OperatorOrder order) {
    auto is_done = std::make_shared<bool>(false);
    order.on_done = [is_done] { *is_done = true; };
    world().admin().give(std::move(order));
    return is_done;
  }
  bool obeys(OperatorOrder order) {
    const auto is_done = give(std::move(order));
    run_until([this] { return world().admin().idle(); }, 5s);
    return *is_done;
  }

  // It holds a lock, and has written for long enough that an escrow is open.
  Caller& open_writer() {
    Caller& writer = open(0);
    EXPECT_TRUE(call(writer, lock_now(Key::of("Held"))).ok());
    keep_writing(writer, 1s);
    return writer;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Sites, some_seeds());

TEST_P(Sites, WithAnArbiterAnySiteCanBeLostAndTheLeadReturns) {
  begin(laid_out("vv|vv|a"));
  Caller& writer = open_writer();
  for (const std::string& site : kSites) {
    EXPECT_EQ(leading_site(), "main");
    lose(site);
    const Duration stall = keep_writing(writer, 3s);
    EXPECT_LT(stall, 2s) << site;
    RecordProperty("stall_ms_" + site, static_cast<int>(stall / 1ms));
    revive(site);
    EXPECT_LT(keep_writing(writer, 8s), 1s) << site;
  }
  EXPECT_FALSE(call(open(1), lock_now(Key::of("Held"))).ok());
}

TEST_P(Sites, AVoterGetsWhatOnlyTheArbiterHas) {
  begin(with_short_log(laid_out(GetParam() % 2 == 0 ? "v|v|a" : "vv|vv|a")));
  Caller& writer = open_writer();
  split("main", "standby");
  EXPECT_LT(keep_writing(writer, 4s), 1s);
  lose("main");
  const Duration stall = keep_writing(writer, 3s);
  EXPECT_LT(stall, 2s) << "the other site did not take over";
  RecordProperty("stall_ms", static_cast<int>(stall / 1ms));
  EXPECT_EQ(tally("elections won by arbiters"), 1);
  EXPECT_EQ(leading_site(), "standby");
}

TEST_P(Sites, ASiteThatTheArbiterHearsKeepsItsVotesThroughALongSplit) {
  begin(laid_out(GetParam() % 2 == 0 ? "v|v|a" : "vv|vv|a"));
  Caller& writer = open_writer();
  split("main", "standby");
  run(2 * world().setup().raft.suspension);
  lose("main");
  EXPECT_LT(keep_writing(writer, 3s), 2s);
}

TEST_P(Sites, AnAgentGoesThroughTheArbiterOnlyWhileItHasNoOtherWay) {
  begin(laid_out(GetParam() % 2 == 0 ? "v|v|a" : "vv|vv|a"));
  Caller& writer = open_writer();
  const auto relayed = [this] { return leader().core().health(leader().now()).load.relayed_agents; };
  split("main", "standby");
  for (Process* server : world().servers_at("main")) cut_both_ways(*server, agent(0));
  const Duration stall = keep_writing(writer, 15s);
  EXPECT_LT(stall, 5s);
  RecordProperty("stall_ms", static_cast<int>(stall / 1ms));
  EXPECT_FALSE(call(open(1), lock_now(Key::of("Held"))).ok());
  EXPECT_EQ(relayed(), 1);
  world().network().mend_all();
  EXPECT_LT(keep_writing(writer, 15s), 1s);
  EXPECT_EQ(relayed(), 0);
}

TEST_P(Sites, AnArbiterKeepsLittleLogWhileTheVotersHaveIt) {
  begin(with_short_log(laid_out("vva")));
  Caller& writer = open_writer();
  reboot(server(3), Folder{});
  keep_writing(writer, 4s);
  EXPECT_TRUE(server(3).raft().verified());
  EXPECT_LT(server(3).folder().log.entries.size(), 10);
  EXPECT_EQ(server(3).snapshots(), 0);
}

TEST_P(Sites, TheOnlyCurrentStoreRebootsWhileTheOtherNeedsIt) {
  begin(with_short_log(laid_out("v|v|a")));
  Caller& writer = open_writer();
  server(2).kill();
  keep_writing(writer, 3s);
  reboot(server(1));
  run(2s);
  cut_both_ways(server(2), server(3));  // Or the arbiter would give it the log.
  server(2).start();
  EXPECT_LT(keep_writing(writer, 3s), 3s);
}

TEST_P(Sites, AnArbiterLeavesALeaderWhoseNameHasMoved) {
  begin(laid_out("v|v|a"));
  ServerProcess& old = leader();
  server(2).kill();
  world().move_name(old.id()).start();
  server(2).start();
  EXPECT_TRUE(run_until([&] { return !old.leads() && server(2).leads(); }, 5s));
}

TEST_P(Sites, WithVotersAtTwoNothingIsAcknowledgedAtOneUntilTheOperatorSaysSo) {
  begin(laid_out("vv|v"));
  Caller& writer = open_writer();
  ASSERT_TRUE(leader().raft().escrow().id);
  lose("standby");
  const Pending write = start(writer, Increment{Key::of("N")});
  run(2s);
  EXPECT_TRUE(leader().raft().report(leader().now()).advice.starts_with("Writes wait"));
  // A leader that has committed nothing must take the order too.
  ServerProcess& first = leader();
  first.kill();
  first.start();
  run(1s);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(obeys({.verb = "member_set", .subject = 3, .role = Role::replica}));
  EXPECT_TRUE(await(write).ok());
  EXPECT_FALSE(obeys({.verb = "member_set", .subject = 3, .role = Role::voter}));
  revive("standby");
  run(5s);
  EXPECT_TRUE(obeys({.verb = "member_set", .subject = 3, .role = Role::voter}));
}

TEST_P(Sites, TheOnlyVoterOfASiteIsVouchedForThoughNothingCommitsWithoutIt) {
  begin(laid_out("vv|v"));
  Caller& writer = open_writer();
  server(3).cut_power();
  run(200ms);
  EXPECT_TRUE(obeys({"transfer"}));  // It waits for a commit too.
  run(1s);
  server(3).start();
  EXPECT_LT(keep_writing(writer, 3s), 2s);
}

TEST_P(Sites, ReplicasCostWritesNothingAndTheirLagShows) {
  begin(laid_out("vvv|rrr|t"));
  Caller& writer = open_writer();
  const auto lag = [this] { return leader().core().health(leader().now()).replica_lag; };
  EXPECT_LT(lag(), 50ms);
  const size_t terms = world().log().terms_led();
  server(4).stall_log(1h);
  server(5).cut_power();
  world().network().shape(leader(), server(6), {.bits_per_second = 10'000, .delay = 400ms});
  EXPECT_LT(keep_writing(writer, 5s), 10ms);
  EXPECT_NEAR(seconds_in(lag()), 5, 0.2);
  EXPECT_EQ(world().log().terms_led(), terms);
  server(4).kill();
  world().heal();
  EXPECT_LT(keep_writing(writer, 10s), 10ms);
  EXPECT_EQ(tally("snapshots installed"), 0);
}

TEST_P(Sites, VotersRecoverFromAPowerCutOnTheWordOfOneReplicaOrOfTheTiebreaker) {
  begin(laid_out("vvv|rr|t"));
  Caller& writer = open_writer();
  server(4).cut_power();
  lose("third");
  lose("main");
  revive("main");
  EXPECT_LT(keep_writing(writer, 3s), 4s);

  revive("third");
  keep_writing(writer, 1s);
  lose("standby");
  lose("main");
  revive("main");
  EXPECT_LT(keep_writing(writer, 3s), 4s);
}

TEST_P(Sites, VotersThatRestartInTurnNeedNoStandby) {
  begin(laid_out("vvv|rr|t"));
  Caller& writer = open_writer();
  lose("standby");
  for (const uint64_t id : {1, 2, 3, 1}) {
    reboot(server(id));
    EXPECT_LT(keep_writing(writer, 3s), 2s);
  }
}

TEST_P(Sites, AnArbitersLogStaysBoundedWhileASiteIsAway) {
  sim::Setup setup = with_short_log(laid_out("vv|vv|a"));
  setup.raft.overfull_bytes = 1 << 20;
  begin(setup);
  Caller& writer = open_writer();
  GetParam() % 2 == 0 ? lose("standby") : split("main", "standby");
  run(2 * setup.raft.suspension);
  EXPECT_EQ(members().voters(), 5);
  for (int i = 0; i < 40; ++i)
    EXPECT_TRUE(call(writer, Update(Set{Key::of("Big"), std::string(30'000, 'x')})).ok());
  EXPECT_LT(keep_writing(writer, 3s), 1s);
  EXPECT_EQ(members().electors().size(), 3);
  EXPECT_LT(server(5).folder().log.entries.size(), 20);
}

TEST_P(Sites, ArbitersBesideTheLastTwoVotersAreRelievedToo) {
  sim::Setup setup = with_short_log(laid_out("va|va|v"));
  setup.raft.overfull_bytes = 1 << 20;
  begin(setup);
  Caller& writer = open_writer();
  lose("third");
  run(2 * setup.raft.suspension);
  for (int i = 0; i < 40; ++i)
    EXPECT_TRUE(call(writer, Update(Set{Key::of("Big"), std::string(30'000, 'x')})).ok());
  EXPECT_LT(keep_writing(writer, 3s), 1s);
  for (const uint64_t id : {2, 4}) EXPECT_LT(server(id).folder().log.entries.size(), 20);

  // No operator could have chosen that layout, but there are ways out of it.
  revive("third");
  keep_writing(writer, 3s);
  EXPECT_TRUE(obeys({"member_remove", 2}));
  EXPECT_TRUE(obeys({"member_remove", 4}));
}

TEST_P(Sites, FiveVotesWithAnArbiterOutlastTheLossOfTwoDisks) {
  begin(with_short_log(laid_out("vv|vv|a")));
  Caller& writer = open_writer();
  for (const uint64_t id : {2, 4}) server(id).kill();
  keep_writing(writer, 3s);
  for (const uint64_t id : {1, 3}) reboot(server(id), Folder{});
  for (const uint64_t id : {2, 4}) server(id).start();
  EXPECT_LT(keep_writing(writer, 3s), 5s);
}

TEST_P(Sites, RestartedVotersNeedNoOperatorWhileHalfOfTheOtherSiteHasItsDisks) {
  begin(laid_out(GetParam() % 2 == 0 ? "vvv|vv|t" : "vvv|rr|t"));
  Caller& writer = open_writer();
  lose("main");
  reboot(server(4), Folder{});
  reboot(server(5));
  reboot(server(6));
  revive("main");
  EXPECT_LT(keep_writing(writer, 3s), 4s);
}

TEST_P(Sites, AFullArbiterKeepsTheOnlySecondCopy) {
  sim::Setup setup = with_short_log(laid_out("v|v|a"));
  setup.raft.overfull_bytes = 0;
  begin(setup);
  Caller& writer = open_writer();
  split("main", "standby");
  keep_writing(writer, 2 * setup.raft.suspension);
  lose("main");
  EXPECT_LT(keep_writing(writer, 3s), 2s);
}

TEST_P(Sites, ARebootedReplicaAppliesItsLogWithoutALeader) {
  begin(laid_out("vvv|rr|t"));
  open_writer();
  lose("main");
  run(1s);
  const auto applied = [this] { return server(4).core().health(server(4).now()).applied; };
  const Index before = applied();
  reboot(server(4));
  run(2s);
  EXPECT_EQ(applied(), before);
}

TEST_P(Sites, AnArbiterWithTheOnlySecondCopyIsNotRemoved) {
  begin(laid_out("vvvaa"));
  ServerProcess& first = leader();
  for (const uint64_t id : {1, 2, 3}) {
    if (&server(id) != &first) server(id).kill();
  }
  run(1s);
  EXPECT_EQ(first.raft().remove_member({5}), consensus::Change::unsafe);
}

TEST_P(Sites, ANewArbiterThatRestartsBeforeItsLogNamesItAppliesNothing) {
  sim::Setup setup = laid_out("vvv");
  setup.places.resize(4);
  setup.places[3] = {Role::arbiter, "main"};
  setup.raft.append_bytes = setup.raft.in_flight_bytes = 1000;
  begin(setup);
  open_writer();
  server(4).slow_syncs(100ms);
  server(4).set_in_service(true);
  server(4).start();
  give({"member_add", 4});
  ASSERT_TRUE(run_until([this] { return server(4).raft().synced_index() > Index{1}; }, 10s));
  ASSERT_EQ(server(4).raft().membership().find({4}), nullptr);
  reboot(server(4));
}

TEST_P(Sites, CommitsGoOnWhileAServerThatTheyNeedIsRebuilt) {
  sim::Setup setup = with_short_log(laid_out("vvv"));
  setup.copy_time = 20s;
  begin(setup);
  Caller& writer = open_writer();
  ServerProcess& rebuilt = follower(0);
  ServerProcess& other = follower(1);
  reboot(rebuilt, Folder{});
  keep_writing(writer, 1s);
  other.kill();
  const Pending write = start(writer, Update(Set{Key::of("A"), "1"}));
  expect_broken(await(write, 2s).ok());  // An empty disk catches up before it votes.
  ASSERT_EQ(tally("snapshots installed"), 0);
  ASSERT_TRUE(run_until([&] { return rebuilt.raft().verified(); }, 4 * setup.copy_time));
  EXPECT_TRUE(await(write, 1s).ok());
}

TEST_P(Sites, ReplicasNeverElect) {
  begin(laid_out("vvv|rrr|t"));
  const size_t terms = world().log().terms_led();
  lose("main");
  run(10s);
  EXPECT_EQ(world().log().terms_led(), terms);
}

TEST_P(Sites, APlannedMoveSwapsTheRolesAndBack) {
  begin(laid_out("vvv|rrr|t"));
  Caller& writer = open_writer();
  for (const size_t site : {1, 0}) {
    const auto is_done = give({"site_prefer", site});
    const Duration stall = keep_writing(writer, 3s);
    EXPECT_LT(stall, 500ms);
    RecordProperty("stall_ms_" + kSites[site], static_cast<int>(stall / 1ms));
    EXPECT_TRUE(*is_done);
    for (const consensus::Member& member : members().members)
      EXPECT_EQ(member.is_elector(), member.site == kSites[site]);
    lose(kSites[1 - site]);
    EXPECT_LT(keep_writing(writer, 1s), 10ms);
    revive(kSites[1 - site]);
    run(4s);
  }
}

TEST_P(Sites, AMoveToTwoReplicasAndBackLeavesThreeVoters) {
  begin(laid_out("vvv|rr|t"));
  for (const size_t site : {1, 0}) {
    run(4s);
    EXPECT_TRUE(obeys({"site_prefer", site}));
  }
  EXPECT_EQ(members().voters(), 3);
}

TEST_P(Sites, AMoveEndsByItselfThoughItsLeaderDies) {
  begin(laid_out("vvv|rrr|t"));
  ServerProcess& first = leader();
  give({"site_prefer", 1});
  ASSERT_TRUE(run_until([this] { return members().voters() > 3; }, 5s));
  EXPECT_FALSE(first.raft().report(first.now()).outlook.at(0).ends_with("goes on."));
  isolate(world().admin());
  first.cut_power();
  run(6s);
  EXPECT_EQ(leading_site(), "standby");
  EXPECT_EQ(members().electors().size(), 3);
}

TEST_P(Sites, NoMoveBeginsTowardsADeadReplica) {
  begin(laid_out("vvv|rrr|t"));
  server(5).kill();
  run(1s);
  EXPECT_FALSE(obeys({"site_prefer", 1}));
  EXPECT_EQ(members().preferred_site, "main");
}

TEST_P(Sites, TheLeadReturnsEverMoreSeldomToASiteThatKeepsFailing) {
  begin(laid_out("v|v|a"));
  int returns = 0;
  for (const Time end = now() + 100s; run_until([this] { return server(1).leads(); }, end - now());
       ++returns) {
    server(1).kill();
    run(1s);
    server(1).start();
  }
  EXPECT_GE(returns, 4);
  EXPECT_LE(returns, 6);
}

TEST_P(Sites, TheLeadStaysAwayFromAPreferredSiteWithASlowDisk) {
  begin(laid_out("v|v|a"));
  Caller& writer = open_writer();
  server(1).slow_syncs(600ms);
  keep_writing(writer, 10s);
  ASSERT_EQ(leading_site(), "standby");
  EXPECT_LT(keep_writing(writer, 30s), 100ms);
}

class Vouching : public Sites {
 protected:
  void await_suspension() {
    ASSERT_TRUE(run_until([this] { return members().has_suspended_voter() && members().is_steady; }, 35s));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Vouching, some_seeds());

TEST_P(Vouching, WithOneOfThreeDeadEitherOtherMayRebootEvenOnAnOldOrEmptyDisk) {
  begin(laid_out("vvv"));
  Caller& writer = open_writer();
  const Folder old = server(2).folder();
  server(3).cut_power();
  await_suspension();
  for (const auto& [id, disk] :
       {std::pair<uint64_t, std::optional<Folder>>{1, {}}, {2, {}}, {2, old}, {1, Folder{}}}) {
    reboot(server(id), disk);
    EXPECT_LT(keep_writing(writer, 5s), 4s);
  }
}

TEST_P(Vouching, WithFiveVotesTheyMayComeTogether) {
  begin(laid_out("vvvaa"));
  Caller& writer = open_writer();
  server(1).cut_power();
  reboot(server(2));
  EXPECT_LT(keep_writing(writer, 3s), 2s);
}

TEST_P(Vouching, WithASiteLostAnyOtherServerMayReboot) {
  begin(laid_out("v|v|a"));
  Caller& writer = open_writer();
  lose("main");
  await_suspension();
  for (const uint64_t id : {2, 3}) {
    reboot(server(id));
    EXPECT_LT(keep_writing(writer, 5s), 4s);
  }
}

TEST_P(Vouching, OfFiveVotesTheLostSitesMustFirstBeMadeReplicas) {
  begin(laid_out("vv|vv|a"));
  Caller& writer = open_writer();
  lose("main");
  run(2 * world().setup().raft.suspension);
  EXPECT_EQ(members().voters(), 5);
  for (const uint64_t id : {1, 2})
    EXPECT_TRUE(obeys({.verb = "member_set", .subject = id, .role = Role::replica}));
  for (const uint64_t id : {3, 4}) {
    reboot(server(id));
    EXPECT_LT(keep_writing(writer, 5s), 4s);
  }
  // While that site could be promoted, the arbiter is the tiebreaker too.
  EXPECT_TRUE(obeys({"member_remove", 1}));
  reboot(server(5));
  EXPECT_LT(keep_writing(writer, 5s), 4s);
}

// The third returns, and gets its vote back in an entry that one server misses. The other two then commit
// without that server, so it no longer holds every write.
TEST_P(Vouching, NobodyVouchesAloneWhileAVoteIsGivenBack) {
  begin(laid_out("vvv"));
  Caller& writer = open_writer();
  ServerProcess& first = leader();
  ServerProcess& ignorant = follower(0);
  ServerProcess& third = follower(1);
  third.kill();
  await_suspension();
  const Folder old = first.folder();
  third.start();
  ASSERT_TRUE(run_until([&] { return first.raft().membership().is_voter(third.id()); }, 5s));
  isolate(ignorant);
  keep_writing(writer, 1s);
  ASSERT_FALSE(ignorant.raft().membership().is_voter(third.id()));

  const size_t terms = world().log().terms_led();
  third.kill();
  ignorant.kill();
  reboot(first, old);
  world().network().mend_all();
  ignorant.start();
  run(4s);
  EXPECT_EQ(world().log().terms_led(), terms) << "two elected without the writes";
}

}  // namespace
}  // namespace larch::sim
