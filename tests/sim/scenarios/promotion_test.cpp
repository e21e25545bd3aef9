#include <regex>

#include "sim/scenarios/promotion_story.h"

namespace larch::sim {
namespace {

class Promotion : public PromotionStory {};
INSTANTIATE_TEST_SUITE_P(Seeds, Promotion, some_seeds());

TEST_P(Promotion, TheStandbyServesAndTheOldSiteReturnsAsOneWithoutACopy) {
  begin(laid_out("vvv|rrr|t"));
  for (const size_t number : {0, 1, 0, 1}) keep_busy(add_writer(number));
  for (const std::string lost : {"main", "standby"}) {
    run(5s);
    lose(lost);
    const Time disaster = now();
    ASSERT_TRUE(promote());
    EXPECT_TRUE(writes(0));
    EXPECT_LT(now() - disaster, 15s + world().setup().raft.site_lease);
    EXPECT_LT(span_lost(disaster - 5s, disaster), 50ms);
    EXPECT_TRUE(plan(serving_site()).empty());
    revive(lost);
  }
  run(5s);
  EXPECT_EQ(serving_site(), "main");
  EXPECT_EQ(tally("stores given up") + tally("snapshots installed"), 0);
}

TEST_P(Promotion, ALockThatOnlyTheOldSiteKnowsIsWaitedOut) {
  begin(laid_out("vvv|rrr|t"));
  split();
  Writer& holder = add_writer(0);
  toggle_lock(holder);
  ASSERT_TRUE(succeeds(holder));
  lose("main");
  ASSERT_TRUE(promote());
  Writer& next = add_writer(1);
  toggle_lock(next);
  EXPECT_TRUE(succeeds(next));
  world().network().mend_all();
  write(holder);
  EXPECT_FALSE(succeeds(holder, 20s));
  EXPECT_EQ(holder.session->state(), SessionState::expired);
}

TEST_P(Promotion, ASessionThatLivedOnAReprieveEndsToo) {
  begin(laid_out("vvv|rrr|t"));
  Writer& far = add_writer(0);
  far.wants_reprieves = true;
  for (const bool promotes : {false, true}) {
    write(far);
    ASSERT_TRUE(succeeds(far, 20s));
    isolate(agent(0));
    run(15s);
    if (promotes) lose("main");
    ASSERT_TRUE(!promotes || promote());
    world().network().mend_all();
  }
  write(far);
  EXPECT_FALSE(succeeds(far, 20s));
  EXPECT_EQ(far.session->state(), SessionState::expired);
}

TEST_P(Promotion, AnOldSiteThatRestartsAloneServesNothing) {
  begin(laid_out("vvv|rrr|t"));
  split();
  std::ranges::for_each(world().servers_at("main"),
                        GetParam() % 2 == 0 ? &Process::kill : &Process::cut_power);
  ASSERT_TRUE(promote());
  revive("main");
  EXPECT_FALSE(writes(0, 20s));
}

TEST_P(Promotion, ThePromotedSiteOutlastsAPowerCutAlone) {
  begin(laid_out("vvv|rr|t"));
  lose("main");
  ASSERT_TRUE(promote());
  lose("standby");
  revive("standby");
  EXPECT_TRUE(writes(0, 10s));
}

TEST_P(Promotion, APowerCutAtThePromotedSiteNeedsNoOldArbiterThatWasRemoved) {
  begin(laid_out(GetParam() % 2 == 0 ? "vva|rr|t" : "vvvaa|rrr|t"));
  lose("main");
  ASSERT_TRUE(promote());
  EXPECT_TRUE(writes(0));
  for (const consensus::Member& member : std::vector(leader().raft().membership().members)) {
    if (member.role != consensus::Role::arbiter) continue;
    world().admin().give({"member_remove", member.id.value});
    ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 20s));
  }
  lose("standby");
  revive("standby");
  EXPECT_TRUE(writes(0, 10s));
}

TEST_P(Promotion, AnOldServerListsItsLostWritesThoughItHasBeenRemoved) {
  begin(laid_out("vva|rr|t"));
  split_servers();
  ASSERT_TRUE(writes(0));
  run(1s);
  lose("main");
  ASSERT_TRUE(promote());
  world().admin().give({"member_remove", 3});
  ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 20s));
  world().network().mend_all();
  server(3).start();
  EXPECT_TRUE(run_until([this] { return server(3).folder().listed_for != Term{}; }, 20s));
  run(2s);
  EXPECT_EQ(tally("stores kept through a parting"), 1);
}

TEST_P(Promotion, AnOldArbiterThatReturnsAfterAPowerCutHoldsNothingUp) {
  begin(laid_out("vva|rr|t"));
  split();
  ASSERT_TRUE(writes(0));
  lose("main");
  ASSERT_TRUE(promote());
  world().network().mend_all();
  lose("standby");
  if (GetParam() % 2 == 0) server(3).swap_folder({});
  server(3).start();
  revive("standby");
  EXPECT_TRUE(writes(0, 10s));
}

class DisksFromBeforeOldArbitersJoined : public PromotionStory {
 protected:
  void expect_no_leader_without_them(Duration silence);
};
INSTANTIATE_TEST_SUITE_P(Seeds, DisksFromBeforeOldArbitersJoined, some_seeds());

void DisksFromBeforeOldArbitersJoined::expect_no_leader_without_them(Duration silence) {
  begin(laid_out("vvvaa|rrr|t"));
  lose("main");
  ASSERT_TRUE(promote());
  run(1s);
  const Folder without_arbiters = server(7).folder();
  server(8).cut_power();
  for (const uint64_t id : {4, 5}) server(id).start();
  ASSERT_TRUE(run_until([&] { return server(6).raft().membership().voters() == 5; }, 15s));
  ASSERT_TRUE(writes(0));
  for (const uint64_t id : {4, 5, 6, 7}) server(id).cut_power();
  const Folder whole = server(6).folder();
  server(6).swap_folder({});
  server(7).swap_folder(without_arbiters);
  revive("standby");
  const auto leads_without_arbiters = [](ServerProcess& each) {
    return each.leads() && each.raft().membership().voters() < 5;
  };
  const auto elects_without = [&] { return std::ranges::any_of(world().servers(), leads_without_arbiters); };
  EXPECT_FALSE(silence > 0s && run_until(elects_without, silence));
  // They answer, are silent through another start, and then answer late.
  for (const uint64_t id : {4, 5}) server(id).start();
  EXPECT_FALSE(run_until(elects_without, 20s));
  for (const uint64_t id : {4, 5, 6, 7, 8}) server(id).cut_power();
  revive("standby");
  EXPECT_FALSE(run_until(elects_without, 20s));
  for (const uint64_t id : {4, 5}) server(id).start();
  EXPECT_FALSE(run_until(elects_without, 20s));
  server(6).cut_power();
  server(6).swap_folder(whole);
}

TEST_P(DisksFromBeforeOldArbitersJoined, AwaitThoseThatAnswerAtOnce) { expect_no_leader_without_them(0s); }

TEST_P(DisksFromBeforeOldArbitersJoined, AwaitThoseThatAreSilent) { expect_no_leader_without_them(20s); }

TEST_P(Promotion, AnOldArbiterThatHasItsVoteBackIsWaitedFor) {
  begin(laid_out("vva|rr|t"));
  lose("main");
  ASSERT_TRUE(promote());
  run(1s);
  ServerProcess& arbiter = server(3);
  ServerProcess& restored = leader();
  ServerProcess& lagging = server(&restored == &server(4) ? 5 : 4);
  const Folder without_arbiter = restored.folder();
  arbiter.start();
  ASSERT_TRUE(run_until([&] { return restored.raft().membership().is_voter(arbiter.id()); }, 10s));
  lagging.cut_power();
  ASSERT_TRUE(writes(0));
  arbiter.cut_power();
  restored.cut_power();
  restored.swap_folder(without_arbiter);
  revive("standby");
  EXPECT_FALSE(run_until([&] { return restored.leads() || lagging.leads(); }, 20s));
  arbiter.start();
  EXPECT_TRUE(writes(0, 10s));
}

TEST_P(Promotion, ASiteThatReturnsBeforeTheFirstFenceStopsIt) {
  begin(laid_out("vvv|rrr|t"));
  lose("main");
  run(1s);
  const Orders orders = plan();
  revive("main");
  ASSERT_TRUE(writes(0, 10s));
  EXPECT_FALSE(give(orders));
  run(15s);
  EXPECT_EQ(serving_site(), "main");
}

TEST_P(Promotion, TwoOfFiveAreTooFew) {
  begin(laid_out("vvv|rrrrr|t"));
  for (const uint64_t id : {1, 2, 3, 4, 5, 6}) server(id).kill();
  run(1s);
  for (const uint64_t id : {1, 2, 3, 4, 5, 6}) {
    for (Process* other : std::initializer_list<Process*>{&server(7), &server(8), &tiebreaker()})
      cut_both_ways(server(id), *other);
  }
  EXPECT_FALSE(promote());
  revive("main");
  revive("standby");
  run(5s);
}

TEST_P(Promotion, TheOldSiteIsNotPromotedBehindTheNewOnesBack) {
  begin(laid_out("vvv|rrr|t"));
  split_servers();
  lose("main");
  ASSERT_TRUE(promote());
  lose("standby");
  for (const size_t number : {0, 1}) cut_off("standby", agent(number));
  revive("main");
  run(1s);
  EXPECT_FALSE(promote("main"));
  revive("standby");
  run(5s);
}

// The third site has a write that the standby's promotion loses, and is off meanwhile.
class MissedPromotion : public PromotionStory {
 protected:
  void SetUp() override {
    begin(laid_out("vvv|rr|rr|t"));
    run(2s);
    split_servers();
    ASSERT_TRUE(writes(0));
    run(1s);
    lose("main");
    lose("third");
    ASSERT_TRUE(promote("standby"));
    world().network().mend_all();
    server(1).start();
  }
  void expect_refusal() {
    lose("standby");
    revive("third");
    run(1s);
    EXPECT_FALSE(promote("third")) << "a write that was listed as lost is back";
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, MissedPromotion, some_seeds());

TEST_P(MissedPromotion, IsNotRuledOutBySilence) {
  server(1).cut_power();
  expect_refusal();
}

TEST_P(MissedPromotion, IsShownByAServerThatFollowedIt) {
  ASSERT_TRUE(
      run_until([this] { return server(1).running() && server(1).raft().membership().promotion; }, 10s));
  run(1s);
  server(1).folder().listed_for = {};
  allows_last_resort_ = true;
  expect_refusal();
}

TEST_P(MissedPromotion, IsShownByAListOfLostWrites) {
  ASSERT_TRUE(run_until([this] { return server(1).folder().listed_for != Term{}; }, 10s));
  cut_off("standby", server(1));
  ASSERT_FALSE(server(1).raft().membership().promotion);
  allows_last_resort_ = true;
  expect_refusal();
}

// Servers 4 and 5 are promoted. The old site then hears only 5, and 6, which was off.
class PromotionOfTwo : public PromotionStory {
 protected:
  void SetUp() override {
    begin(laid_out("vvv|rrr|t"));
    lose("main");
    server(6).kill();
    run(1s);
    for (const uint64_t id : {1, 2, 3, 6}) {
      for (Process* other : std::initializer_list<Process*>{&server(4), &tiebreaker()})
        cut_both_ways(server(id), *other);
    }
  }
  void expect_old_site_to_stay_down() {
    server(6).start();
    revive("main");
    run(5s);
    EXPECT_NE(serving_site(), "main") << "two sites serve";
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, PromotionOfTwo, some_seeds());

TEST_P(PromotionOfTwo, AnEmptiedHeirCannotDenyIt) {
  ASSERT_TRUE(promote());
  isolate(server(4));
  server(5).cut_power();
  server(5).swap_folder({});
  server(5).start();
  expect_old_site_to_stay_down();
}

TEST_P(PromotionOfTwo, AFenceOutlastsARestart) {
  ASSERT_TRUE(give(plan()));
  for (const uint64_t id : {4, 5}) server(id).kill();
  server(5).start();
  expect_old_site_to_stay_down();
  world().heal();
  EXPECT_TRUE(promote());
}

TEST_P(Promotion, AFencedServerTellsTheOthers) {
  begin(laid_out("vvv|rrr|t"));
  split_servers();
  cut_off_tiebreaker("main");
  cut_off("main", world().admin());
  run(1s);
  const Index last = server(4).raft().last_index();
  ASSERT_TRUE(give(plan()));
  leader().raft().propose(consensus::Payload(codec::encode(state::Entry{})));
  world().network().mend_all();
  cut_off_tiebreaker("main");
  EXPECT_FALSE(run_until([this] { return static_cast<bool>(server(4).raft().leader()); }, 10s))
      << "it followed";
  EXPECT_EQ(server(4).raft().last_index(), last);
  EXPECT_EQ(serving_site(), "");
}

TEST_P(Promotion, WritesAreListedThoughTheStandbyHasOthersInTheirPlace) {
  begin(laid_out("vvv|rr|t"));
  Writer& writer = add_writer(0);
  write(writer);
  ASSERT_TRUE(succeeds(writer));
  run(1s);
  ServerProcess& deposed = leader();
  for (const uint64_t id : {1, 2, 3}) {
    if (&server(id) == &deposed) continue;
    cut_both_ways(server(id), deposed);
    cut_off("standby", server(id));
  }
  for (int i = 0; i < 50; ++i) deposed.raft().propose(consensus::Payload(codec::encode(state::Entry{})));
  run(200ms);
  deposed.cut_power();
  for (int i = 0; i < 10; ++i, run(10ms)) {
    write(writer);
    ASSERT_TRUE(succeeds(writer));
  }
  lose("main");
  EXPECT_TRUE(promote());
}

TEST_P(Promotion, AWriteThatOnlyAKeeperStillHasIsListed) {
  begin(laid_out("vvv|rr|t"));
  Writer& writer = add_writer(0);
  for (int i = 0; i < 100; ++i, run(10ms)) {
    write(writer);
    ASSERT_TRUE(succeeds(writer));
  }
  ServerProcess& old = leader();
  stop_commits();
  write(writer);
  ASSERT_TRUE(succeeds(writer, 40ms));
  lose("main");
  old.swap_folder({});
  run(1s);
  EXPECT_TRUE(promote());
}

TEST_P(Promotion, ReplicasThatLaggedPastTheLogJoinIt) {
  sim::Setup setup = laid_out("vvv|rrr|t");
  setup.raft.retained_bytes = 0;
  setup.raft.hold_grace = 1s;
  setup.server.flush_after_entries = setup.server.batches_per_durable_check = 1;
  begin(setup);
  keep_busy(add_writer(0));
  server(6).cut_power();
  run(3s);
  lose("main");
  run(1s);
  EXPECT_TRUE(promote());
  run(3s);
}

TEST_P(Promotion, TheOldSiteFollowsALeaderThatItsLostEntriesRemoved) {
  begin(laid_out("vvv|rrr|t"));
  lose("standby");
  world().admin().give({"member_remove", 4});
  ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 20s));
  run(1s);
  // It runs on, and so remembers which password is committed.
  split();
  for (const uint64_t id : {1, 2, 3}) isolate(server(id));
  revive("standby");
  allows_last_resort_ = true;  // The tiebreaker knows of the removal.
  ASSERT_TRUE(promote());
  run(2s);
  ASSERT_TRUE(run_until(
      [this] {
        for (ServerProcess* heir : {&server(5), &server(6)}) {
          if (heir->raft().is_leader()) heir->raft().transfer_leadership(heir->now(), {4});
        }
        return server(4).leads();
      },
      10s));
  world().network().mend_all();
  EXPECT_TRUE(
      run_until([this] { return server(1).running() && server(1).raft().membership().promotion; }, 20s));
}

TEST_P(Promotion, IsRefusedToServersThatHaveHeardOfTheirRemoval) {
  begin(laid_out("vvv|rr|t"));
  lose("standby");
  for (const uint64_t id : {4, 5}) {
    world().admin().give({"member_remove", id});
    ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 20s));
  }
  run(1s);
  revive("standby");
  run(1s);
  lose("main");
  EXPECT_FALSE(promote());
  EXPECT_NE(refusal_.find("was removed"), std::string::npos) << refusal_;
}

TEST_P(Promotion, OfAClusterThatIsAllFencedLosesNothing) {
  begin(laid_out("vvv|rr|t"));
  split();
  ASSERT_TRUE(writes(0));
  lose("main");
  run(1s);
  ASSERT_TRUE(give(plan()));
  lose("standby");
  world().heal();
  run(5s);
  ASSERT_TRUE(promote());
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(Promotion, IsNotNeededWhenTheLinkBreaksDuringASwapOfRoles) {
  begin(laid_out("vvv|rr|t"));
  world().admin().give({.verb = "site_prefer", .subject = 1, .give_up_at = now() + 3s});
  const auto has_two_votes_at_each_site = [this] {
    const consensus::Membership& members = server(4).raft().membership();
    return members.voters() == 4 && members.is_voter({4}) && members.is_voter({5});
  };
  ASSERT_TRUE(run_until(has_two_votes_at_each_site, 3s));
  split_servers();
  EXPECT_TRUE(writes(0, 10s));
  run(10s);
  EXPECT_FALSE(server(4).raft().membership().is_in_a_swap());
  EXPECT_EQ(serving_site(), "standby");
  EXPECT_EQ(span_lost({}, now()), 0s);
}

class RandomPromotion : public PromotionStory {
 protected:
  Random& random() { return timeline().random(); }
  ServerProcess& any_server() { return server(1 + random().below(world().setup().servers)); }
  void stop(Process& process) { random().one_in(2) ? process.kill() : process.cut_power(); }

  void begin_busy(std::string_view layout) {
    sim::Setup setup = laid_out(layout);
    if (random().one_in(2)) setup.server.flush_after_entries = random().one_of({1, 30, 300});
    if (random().one_in(3)) setup.raft.retained_bytes = 0;
    if (random().one_in(3)) setup.weather.mischief_odds = setup.weather.delay_odds = 100;
    setup.server.batches_per_durable_check = 1;
    setup.checks_tables = random().one_in(4);
    begin(setup);
    for (const size_t number : {0, 1}) keep_busy(add_writer(number));
    run(random().between(2s, 3s));
  }

  void strike() {
    ServerProcess& victim = any_server();
    switch (random().below(7)) {
      case 0:
        return revive("main");
      case 1:
        return world().network().mend_all();
      case 2:
        return split();
      case 3:
        return cut_both_ways(victim, any_server());
      case 4:
        if (victim.running()) stop(victim);
        return victim.start();
      case 5:
        return cut_off_tiebreaker(random().one_of({"main", "standby"}));
      default:
        return victim.start();
    }
  }

  bool promote_as_told(const std::string& site) {
    refusal_.clear();
    if (promote(site)) return true;
    std::smatch named;
    const std::string said = refusal_;
    return std::regex_search(said, named, std::regex("newer log.*--site (\\w+)")) && promote(named[1]);
  }

  // As the runbook says: with every server back, run it again if no site serves, for the site that it names.
  void finish() {
    world().heal();
    run(20s);
    if (!run_until([this] { return !serving_site().empty(); }, 10s)) {
      EXPECT_TRUE(promote_as_told("standby")) << refusal_ << world().survey();
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomPromotion,
                         testing::Range<uint64_t>(1, 1 + std::stoul(std::getenv("LARCH_SIM_PROMOTIONS") !=
                                                                            nullptr
                                                                        ? std::getenv("LARCH_SIM_PROMOTIONS")
                                                                        : "40")));

// In these, the heirs have writes that the old site logged later.
INSTANTIATE_TEST_SUITE_P(MidMove, RandomPromotion, testing::Values<uint64_t>(52, 79, 142));

TEST_P(RandomPromotion, IsKilledRunAgainAndRacesWithTheOldSite) {
  begin_busy(random().one_of({"vvv|rrr|t", "vvv|rrr|t", "vvv|rr|t", "vva|rr|t", "vvvaa|rrr|t", "vvv|vv|t",
                              "vv|vv|a", "vvv|rr|rr|t"}));
  if (random().one_in(2)) random().one_in(2) ? split() : split_servers();
  run(random().spread(1ms, 3s));
  for (Process* each : world().servers_at("main")) {
    if (!random().one_in(4)) stop(*each);
  }
  for (int64_t tries = random().between(1, 4); tries > 0; --tries) {
    run(random().spread(10ms, 2s));
    Orders orders = plan(random().one_of({"", "", "standby", "standby", "main", "third"}));
    for (int64_t faults = random().between(0, 5); faults > 0; --faults)
      timeline().after(random().one_in(3) ? random().between(16s, 17s) : random().spread(1ms, 17s),
                       [this] { strike(); });
    if (random().one_in(4)) give(plan("standby"));
    run(random().spread(1ms, 4s));
    if (random().one_in(3)) orders.resize(random().below(orders.size() + 1));
    give(orders);
    run(random().one_in(2) ? random().between(15900ms, 16400ms) : random().spread(100ms, 25s));
  }
  run(17s);
  finish();
}

// The operator promotes whatever the command allows, while no site is known to be off.
TEST_P(RandomPromotion, LetsOneSiteServeWhateverTheTiebreakerForgets) {
  begin_busy(random().one_of({"vvv|rr|t", "vvv|rrr|t", "vvv|vv|t"}));
  std::vector<Folder> disks{Folder{}};
  for (int step = 0; step < 8 && !failed(); ++step, run(random().spread(10ms, 8s))) {
    disks.push_back(tiebreaker().folder());
    const std::string site = random().one_of({"main", "standby"});
    const std::string other = site == "main" ? "standby" : "main";
    switch (random().below(4)) {
      case 0:
        world().network().mend_all();
        split_servers();
        cut_off_tiebreaker(other);
        cut_off(other, world().admin());
        if (random().one_in(2)) promote(site);
        break;
      case 1:
        world().network().mend_all();
        split_servers();
        if (random().one_in(2)) cut_off_tiebreaker(other);
        stop(tiebreaker());
        tiebreaker().swap_folder(random().one_of(disks));
        tiebreaker().start();
        break;
      case 2:
        give(plan(site));
        break;
      default:
        strike();
    }
  }
  run(17s);
  finish();
}

TEST_P(RandomPromotion, IsNotNeededWhereverTheLinkBreaksInAMove) {
  begin_busy(random().one_of({"vvv|rrr|t", "vvv|rr|t"}));
  world().admin().give({.verb = "site_prefer", .subject = 1, .give_up_at = now() + 3s});
  run_until([this] { return server(1).raft().membership().preferred_site == "standby"; }, 3s);
  run(random().between(0ms, 200ms));
  split_servers();
  run(4s);
  EXPECT_TRUE(writes(0, 10s)) << world().survey();
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(Promotion, NorWhenAnArbiterIsTheThirdPlace) {
  begin(laid_out("vv|rr|a"));
  world().admin().give({.verb = "site_prefer", .subject = 1, .give_up_at = now() + 3s});
  ASSERT_TRUE(run_until([this] { return server(1).raft().membership().voters() == 4 + GetParam() % 2; }, 3s));
  split_servers();
  run(4s);
  EXPECT_TRUE(writes(0, 10s)) << world().survey();
  run(10s);
  EXPECT_FALSE(server(3).raft().membership().is_in_a_swap()) << world().survey();
  EXPECT_EQ(serving_site(), "standby");
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(RandomPromotion, GetsOutOfAMoveWhoseLinkHasBroken) {
  begin_busy(random().one_of({"vvv|rrr|t", "vvv|rr|t"}));
  world().admin().give({.verb = "site_prefer", .subject = 1, .give_up_at = now() + 3s});
  run_until([this] { return server(1).raft().membership().preferred_site == "standby"; }, 3s);
  run(random().between(0ms, 500ms));
  split();
  run(2s);
  // No copy of a store goes through the tiebreaker, and without a log behind the store one may be needed.
  EXPECT_TRUE(world().setup().raft.retained_bytes == 0 ||
              run_until([this] { return !serving_site().empty(); }, 3s))
      << world().survey();
  if (!run_until([this] { return serving_site() == "standby"; }, 3s)) {
    lose("main");
    // The standby may have most of the votes by now.
    EXPECT_TRUE(run_until([this] { return serving_site() == "standby"; }, 2s) || promote())
        << world().survey();
  }
  EXPECT_TRUE(writes(1, 10s));
  revive("main");
  run(5s);
}

}  // namespace
}  // namespace larch::sim
