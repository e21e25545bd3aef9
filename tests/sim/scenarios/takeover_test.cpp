#include <gmock/gmock.h>

#include "sim/scenarios/promotion_story.h"

// A takeover passes over no later history unasked, and keeps every write where that is proven safe.
namespace larch::sim {
namespace {

using testing::HasSubstr;

class Takeover : public PromotionStory {
 protected:
  void begin_busy(std::string_view layout, uint32_t format = kNewestFormat) {
    sim::Setup setup = laid_out(layout);
    setup.format = format;
    begin(setup);
    for (const size_t number : {0, 1, 0, 1, 0, 1}) keep_busy(add_writer(number));
    run(timeline().random().between(2s, 3s));
  }
  // Within its last lease, the main site makes replicas of the second.
  Duration span_lost_by_going_on_unheard(uint32_t format) {
    begin_busy("vvv|vv|t", format);
    split_servers();
    cut_off_tiebreaker("main");
    for (const uint64_t id : {4, 5}) {
      world().admin().give(
          {.verb = "member_set", .subject = id, .give_up_at = now() + 2s, .role = consensus::Role::replica});
    }
    run(4s);
    lose("main");
    EXPECT_TRUE(promote("standby")) << refusal_;
    return span_lost({}, now());
  }
  void empty(uint64_t id) {
    server(id).cut_power();
    server(id).swap_folder({});
    server(id).start();
  }
  // Servers 1 and 2 have a write that the forced election gives up.
  Key force_past_a_write() {
    begin(laid_out("vvv|rr|t"));
    EXPECT_TRUE(writes(0));
    run(1s);
    server(3).cut_power();
    Writer& writer = add_writer(0);
    Key key = write(writer);
    EXPECT_TRUE(succeeds(writer));
    run(1s);
    lose("standby");
    server(1).cut_power();
    server(3).start();
    empty(2);
    cut_both_ways(server(2), tiebreaker());
    cut_both_ways(world().admin(), tiebreaker());
    EXPECT_TRUE(force()) << refusal_;
    world().network().mend_all();
    server(1).start();
    EXPECT_TRUE(run_until([this] { return lists_.find("set ^W") != std::string::npos; }, 20s));
    run(3s);
    return key;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Takeover, some_seeds());

TEST_P(Takeover, TheLastResortTellsAThirdPlaceThatItsLeaderCannotReach) {
  begin(laid_out(GetParam() % 2 == 0 ? "vvv|rr|t" : "vv|rr|a"));
  split_servers();
  cut_off_tiebreaker("main");
  run(8s);
  allows_last_resort_ = true;
  ASSERT_TRUE(promote("main")) << refusal_;
  allows_last_resort_ = false;
  split();
  tiebreaker().kill();
  tiebreaker().start();
  EXPECT_FALSE(promote("standby"));
  EXPECT_THAT(refusal_, HasSubstr("told of a last resort"));
  EXPECT_TRUE(writes(0));

  world().heal();
  run(5s);
  lose("main");
  EXPECT_TRUE(promote("standby")) << refusal_;
}

TEST_P(Takeover, TheLastResortIsCarriedOutEvenWithinALease) {
  begin(laid_out("vvv|rr|t"));
  lose("standby");
  run(1s);
  const admin::ClusterStatus cluster = status();
  ASSERT_TRUE(give(admin::Promotion{}.orders_to_go_on_alone(*cluster.find(cluster.leader), cluster)));
  run(8s);
  EXPECT_TRUE(writes(0));
}

TEST_P(Takeover, AnEmptiedHeirIsNoWitnessForAReplacedTiebreaker) {
  sim::Setup setup = laid_out("vvv|rr|t");
  setup.spare_servers = 1;
  setup.places.push_back(setup.places.back());
  begin(setup);
  server(5).cut_power();
  server(6).kill();
  server(7).set_in_service(true);
  server(7).start();
  ASSERT_TRUE(obeys({"member_add", 7}));
  ASSERT_TRUE(obeys({"member_remove", 6}));
  run(1s);
  cut_off("main", server(6));
  for (Process* other : std::initializer_list<Process*>{&server(4), &server(5), &server(6), &world().admin()})
    cut_both_ways(server(7), *other);
  split();
  empty(4);
  for (const uint64_t id : {5, 6}) server(id).start();
  EXPECT_FALSE(promote());
  EXPECT_THAT(refusal_, HasSubstr("may have been replaced unawares"));
  server(6).set_in_service(false);
  server(6).kill();
}

TEST_P(Takeover, AStandbyThatMissedAForcedElectionNeedsTheOperatorsWord) {
  force_past_a_write();
  lose("main");
  revive("standby");
  EXPECT_FALSE(promote()) << "a listed write is back";
  EXPECT_THAT(refusal_, HasSubstr("through a forced election"));
}

TEST_P(Takeover, SoDoVotersWhoseDisksAreFromBeforeAChangeOfMembers) {
  begin(laid_out("vvv|rr|t"));
  server(3).cut_power();
  lose("standby");
  run(40s);
  server(1).cut_power();
  const Folder whole = server(2).folder();
  empty(2);
  server(3).start();
  EXPECT_FALSE(force());
  EXPECT_THAT(refusal_, HasSubstr("stop server 6"));
  server(2).cut_power();
  server(2).swap_folder(whole);
}

TEST_P(Takeover, AgentsStayWithThePromotedSiteThoughTheOldOneReachesALaterTerm) {
  begin(laid_out("vvv|rr|t"));
  lose("main");
  ASSERT_TRUE(promote());
  Writer& writer = add_writer(0);
  write(writer);
  ASSERT_TRUE(succeeds(writer));
  split_servers();
  cut_off_tiebreaker("main");
  cut_off("standby", world().admin());
  cut_both_ways(world().admin(), tiebreaker());
  for (const uint64_t id : {1, 2}) server(id).start();
  ASSERT_TRUE(force()) << refusal_;
  run(15s);
  write(writer);
  EXPECT_TRUE(succeeds(writer));
}

TEST_P(Takeover, NoRightThatWasWithdrawnComesBack) {
  begin(laid_out("vvv|rr|t"));
  if (GetParam() % 2 == 0) {
    ASSERT_TRUE(obeys({.verb = "rights_set", .subject = 0, .rights = "read ^R; write ^W"}));
  }
  ASSERT_TRUE(writes(0));
  run(1s);
  split_servers();
  ASSERT_TRUE(obeys({.verb = "rights_set", .subject = 0, .rights = "read ^R"}));
  run(1s);
  lose("main");
  ASSERT_TRUE(promote());
  Writer& limited = add_writer(0);
  write(limited);
  EXPECT_FALSE(succeeds(limited, 20s));
  EXPECT_EQ(limited.last, Status::denied);
  EXPECT_TRUE(writes(1));
}

TEST_P(Takeover, ASiteThatEveryCommitNeededLosesNoWrite) {
  begin_busy("vvv|vv|t");
  if (GetParam() % 2 == 0) {  // The main site elects again, unheard by the second.
    split_servers();
    leader().cut_power();
    run(2s);
  }
  lose("main");
  if (GetParam() > 3) {
    lose("standby");
    revive("standby");
  }
  ASSERT_TRUE(promote("standby")) << refusal_;
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(Takeover, NorDoTwoVotersBesideAnArbiter) {
  begin_busy("vv|vv|a");
  cut_off_tiebreaker("main");
  cut_off_tiebreaker("standby");
  run(1s);
  lose("main");
  lose("standby");  // Or they would elect a leader with the arbiter.
  tiebreaker().kill();
  run(1s);
  world().network().mend_all();
  revive("standby");
  tiebreaker().start();
  ASSERT_TRUE(promote("standby")) << refusal_;
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(Takeover, ASiteCommitsAloneOnlyOnceTheThirdPlaceKnows) {
  EXPECT_EQ(span_lost_by_going_on_unheard(kNewestFormat), 0s);
}

TEST_P(Takeover, AFullTiebreakerIsNoReasonToGoOnAlone) {
  begin(laid_out("vvv|vv|t"));
  lose("standby");
  for (int second = 0; second < 40; ++second, run(1s)) tiebreaker().raft().set_short_of_space(true);
  EXPECT_FALSE(writes(0));
}

TEST_P(Takeover, BeforeThatRuleTheThirdPlaceProvesNothing) {
  EXPECT_GT(span_lost_by_going_on_unheard(consensus::kFormatOfProofs - 1), 0s);
}

TEST_P(Takeover, VotersThatStoredNoCommitKeepTheirLog) {
  begin_busy("vvv|vv|t", state::kFormat7);
  lose("main");
  lose("standby");
  for (const uint64_t id : {4, 5}) server(id).folder().log.hard_state.committed = {};  // As 0.9.0 left it.
  revive("standby");
  ASSERT_TRUE(promote("standby")) << refusal_;
  EXPECT_EQ(span_lost({}, now()), 0s);
  for (const uint64_t id : {1, 2, 3}) server(id).swap_folder({});
}

TEST_P(Takeover, NoReplayedCallIsListedAfterAPowerCut) {
  begin_busy("vvv|vv|t");
  leader().cut_power();
  run(30ms);
  lose("main");
  lose("standby");
  const std::string site = GetParam() % 2 == 0 ? "main" : "standby";
  revive(site);
  ASSERT_TRUE(promote(site)) << refusal_;
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(Takeover, ServersThatHaveListedWritesStillGiveASiteLease) {
  begin(laid_out("vv|vv|a"));
  ASSERT_TRUE(obeys({.verb = "site_prefer", .subject = 1}));
  split_servers();
  cut_off_tiebreaker("main");
  ASSERT_TRUE(writes(0));
  run(1s);
  for (const uint64_t id : {3, 5}) server(id).cut_power();
  empty(4);
  world().network().mend_all();
  ASSERT_TRUE(force()) << refusal_;
  for (const uint64_t id : {3, 5}) {
    server(id).start();
    run(3s);
  }
  EXPECT_TRUE(writes(0, 20s)) << world().survey();
}

TEST_P(Takeover, AServerThatLostNothingJoinsLongAfterAForcedElection) {
  sim::Setup setup = laid_out("vvv");
  setup.raft.retained_bytes = 0;
  setup.raft.hold_grace = 1s;
  setup.server.flush_after_entries = setup.server.batches_per_durable_check = 1;
  begin(setup);
  keep_busy(add_writer(0));
  run(1s);
  lose("main");
  for (const uint64_t id : {2, 3}) server(id).start();
  ASSERT_TRUE(force()) << refusal_;
  run(20s);
  ASSERT_GT(leader().folder().log.start.index, server(1).folder().log.last());
}

}  // namespace
}  // namespace larch::sim
