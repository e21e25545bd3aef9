#include <gmock/gmock.h>

#include "consensus/members/standby.h"
#include "sim/scenarios/promotion_story.h"

// A site serves only while two of three places agree. Every story fails if two ever do.
namespace larch::sim {
namespace {

// Servers 1 to 3 are the main site, 4 and 5 the standby, and 6 the tiebreaker. 7 could take its place.
class Tiebreaker : public PromotionStory {
 protected:
  void SetUp() override {
    sim::Setup setup = laid_out("vvv|rr|t");
    setup.spare_servers = 1;
    setup.places.push_back(setup.places.back());
    begin(setup);
  }

  // With agent 0. The operator sees what a fire would show.
  void cut_off_main_site() {
    split();
    cut_off_tiebreaker("main");
  }
  void let_only_the_tiebreaker_hear_the_main_site() {
    world().network().mend_all();
    split();
    cut_off_tiebreaker("standby");
  }
  static void reboot(ServerProcess& machine, const Folder& disk) {
    machine.cut_power();
    machine.swap_folder(disk);
    machine.start();
  }
  void expect_refusal(const std::string& cause, const std::string& site = "") {
    EXPECT_FALSE(promote(site));
    EXPECT_THAT(refusal_, testing::HasSubstr(cause));
  }
  void remove_the_silent_standby() {
    std::ranges::for_each(world().servers_at("standby"), &Process::kill);
    for (const uint64_t id : {4, 5}) ASSERT_TRUE(obeys({"member_remove", id}));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Tiebreaker, some_seeds());

TEST_P(Tiebreaker, HoldsNoWrite) {
  ASSERT_TRUE(writes(0));
  run(1s);
  EXPECT_TRUE(tiebreaker().folder().log.entries.empty());
  EXPECT_FALSE(tiebreaker().folder().store.bookmark().index);
}

// Whoever has its key sends messages of their own.
class StolenTiebreaker : public Tiebreaker {
 protected:
  static constexpr Term kForgedTerm{1000};

  void tell_everyone(const std::function<wire::Message(ServerId)>& message_for) {
    ASSERT_TRUE(writes(0));
    tiebreaker().post([&] {
      for (const wire::ConnectionId connection : world().network().connections_of(tiebreaker())) {
        if (const ServerId to = server::server_named(tiebreaker().peer(connection)->name))
          tiebreaker().send(connection, message_for(to));
      }
    });
    run(2s);
  }
  static wire::RaftFrame claim_of_lead(ServerId from, ServerId to) {
    return {codec::encode(consensus::Message{.from = from, .to = to, .term = kForgedTerm})};
  }
  void expect_no_effect() {
    for (uint64_t id = 1; id <= 5; ++id)
      ASSERT_LT(server(id).raft().term(), kForgedTerm) << "the tiebreaker was obeyed";
    EXPECT_TRUE(writes(0));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, StolenTiebreaker, some_seeds());

TEST_P(StolenTiebreaker, ItsKeyLeadsNobody) {
  tell_everyone([&](ServerId to) { return claim_of_lead(tiebreaker().id(), to); });
  expect_no_effect();
}

TEST_P(StolenTiebreaker, NorDoesItSpeakForAVoterOnADetour) {
  tell_everyone([&](ServerId to) {
    wire::RaftFrame frame = claim_of_lead({to == ServerId{1} ? 2U : 1U}, to);
    frame.is_detour = frame.is_in_a_swap = true;
    frame.seal = tiebreaker().certificate() + ":" + server::sealed_part_of(frame);
    return frame;
  });
  expect_no_effect();
}

TEST_P(StolenTiebreaker, NorDoesItRevokeAnybody) {
  tell_everyone([&](ServerId /*to*/) {
    return wire::PeerHello{.from = tiebreaker().id(), .revoked = {"server-1", "server-2", "server-3"}};
  });
  expect_no_effect();
}

TEST_P(Tiebreaker, TheMainSiteOutlastsTheLossOfEitherOtherPlace) {
  for (const std::string lost : {"standby", "third"}) {
    lose(lost);
    run(15s);
    EXPECT_TRUE(writes(0, 100ms));
    ServerProcess& first = leader();
    first.kill();
    EXPECT_TRUE(writes(0, 2s));
    first.start();
    revive(lost);
    run(3s);
  }
}

TEST_P(Tiebreaker, TheLeadGoesToAVoterThatReachesAnotherPlace) {
  cut_off("standby", leader());
  cut_both_ways(leader(), tiebreaker());
  run(world().setup().raft.site_lease);
  EXPECT_TRUE(writes(0, 5s));
}

TEST_P(Tiebreaker, AMainSiteThatIsCutOffStopsAndGoesOnByItselfOnceItIsHeard) {
  cut_off_main_site();
  run(world().setup().raft.site_lease + 100ms);
  EXPECT_FALSE(writes(0, 20s));
  EXPECT_THAT(world().survey(), testing::HasSubstr("until a second place agrees"));
  let_only_the_tiebreaker_hear_the_main_site();
  EXPECT_TRUE(writes(0, 10s));
  world().network().mend_all();
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(Tiebreaker, AMainSiteThatIsOnlyCutOffNeverServesBesideTheStandby) {
  Writer& holder = add_writer(0);
  toggle_lock(holder);
  ASSERT_TRUE(succeeds(holder));
  keep_busy(add_writer(0));
  cut_off_main_site();
  ASSERT_TRUE(promote());
  EXPECT_TRUE(writes(1));
  EXPECT_FALSE(writes(0, 10s));
}

TEST_P(Tiebreaker, ALockThatWasTakenAtTheEndOfTheSiteLeaseIsWaitedOut) {
  cut_off_main_site();
  Writer& holder = add_writer(0);
  toggle_lock(holder);
  ASSERT_TRUE(succeeds(holder));
  ASSERT_TRUE(promote());
  Writer& next = add_writer(1);
  toggle_lock(next);
  EXPECT_TRUE(succeeds(next));
}

TEST_P(Tiebreaker, OneThatReturnsWithAnOldOrEmptyDiskLetsNoOldSiteServe) {
  const Folder old = tiebreaker().folder();
  cut_off_main_site();
  ASSERT_TRUE(promote());
  let_only_the_tiebreaker_hear_the_main_site();
  reboot(tiebreaker(), GetParam() % 2 == 0 ? old : Folder{});
  EXPECT_FALSE(writes(0, 30s));
  tiebreaker().kill();
  tiebreaker().start();
  EXPECT_FALSE(writes(0, 10s));
  EXPECT_TRUE(writes(1));
}

TEST_P(Tiebreaker, NorDoesOneWhoseFolderIsPutBackWithoutAReboot) {
  const Folder old = tiebreaker().folder();
  cut_off_main_site();
  run(1s);
  ASSERT_TRUE(give(plan()));
  let_only_the_tiebreaker_hear_the_main_site();
  tiebreaker().kill();
  tiebreaker().swap_folder(old);
  tiebreaker().start();
  run(10s);
  EXPECT_FALSE(writes(0, 20s));
}

TEST_P(Tiebreaker, NorDoesAnHeirThatReturnsWithOne) {
  const Folder old = server(5).folder();
  cut_off_main_site();
  ASSERT_TRUE(promote());
  run(1s);
  const Folder whole = server(5).folder();
  server(5).cut_power();
  world().network().mend_all();
  cut_off_tiebreaker("main");
  cut_off("main", server(4));
  for (Process* other : {&server(4), &tiebreaker()}) cut_both_ways(server(5), *other);
  reboot(server(5), GetParam() % 2 == 0 ? old : Folder{});
  run(30s);
  EXPECT_EQ(serving_site(), "");
  reboot(server(5), whole);
}

TEST_P(Tiebreaker, OneWithAnOldOrEmptyDiskCountsAgainOnceItHasCaughtUp) {
  reboot(tiebreaker(), GetParam() % 2 == 0 ? Folder(tiebreaker().folder()) : Folder{});
  run(2s);
  lose("main");
  EXPECT_TRUE(promote());
}

TEST_P(Tiebreaker, ARestartOfItsProcessNeedsNoStandby) {
  lose("standby");
  tiebreaker().kill();
  run(10s);
  tiebreaker().start();
  EXPECT_TRUE(writes(0, 10s));
}

TEST_P(Tiebreaker, APowerCutAtAllThreePlacesNeedsNoOperator) {
  for (const std::string& site : kSites) lose(site);
  if (GetParam() % 2 == 0) tiebreaker().swap_folder({});
  for (const uint64_t id : {1, 2, 3, 4, 6}) server(id).start();
  EXPECT_TRUE(writes(0, 10s));
}

TEST_P(Tiebreaker, ThePromotedSiteOutlastsItsLoss) {
  lose("main");
  ASSERT_TRUE(promote());
  run(1s);
  lose("third");
  run(10s);
  EXPECT_TRUE(writes(1));
}

TEST_P(Tiebreaker, AStandbyThatWasRemovedWhileItWasOffIsNotPromoted) {
  remove_the_silent_standby();
  cut_off_main_site();
  revive("standby");
  expect_refusal("They were removed");
  EXPECT_TRUE(writes(0));
  run(1s);
}

TEST_P(Tiebreaker, NorByOneWhoseDiskIsFromBeforeThat) {
  const Folder old = tiebreaker().folder();
  remove_the_silent_standby();
  cut_off_main_site();
  reboot(tiebreaker(), old);
  revive("standby");
  expect_refusal("may have forgotten");
  run(1s);
}

TEST_P(Tiebreaker, AStandbyThatIsRemovedWithinTheLastLeaseIsStillNeeded) {
  split_servers();
  cut_off_tiebreaker("main");
  world().admin().give({.verb = "member_remove", .subject = 4, .give_up_at = now() + 3s});
  run(3s);
  cut_off_main_site();
  ASSERT_TRUE(promote());
  EXPECT_FALSE(writes(0, 10s));
}

TEST_P(Tiebreaker, OneThatWasReplacedUnawaresPromotesNobody) {
  isolate(tiebreaker());
  server(7).set_in_service(true);
  server(7).start();
  ASSERT_TRUE(obeys({"member_add", 7}));
  ASSERT_TRUE(obeys({"member_remove", 6}));
  cut_off("main", server(6));
  for (Process* other : std::initializer_list<Process*>{&server(4), &server(5), &world().admin()})
    cut_both_ways(server(7), *other);
  split();
  expect_refusal("server 7, does not answer");
  run(10s);
  EXPECT_TRUE(writes(0));
  world().network().mend_all();
  lose("main");
  server(6).set_in_service(false);
  server(6).kill();
  EXPECT_TRUE(promote());
}

TEST_P(Tiebreaker, TheLastOneIsNotRemoved) { EXPECT_FALSE(obeys({"member_remove", 6})); }

TEST_P(Tiebreaker, APromotionThatNeverFinishedIsOverruledByTheOtherTwoPlaces) {
  ASSERT_TRUE(writes(0));
  run(1s);
  lose("main");
  run(1s);
  ASSERT_TRUE(give(plan()));
  lose("standby");
  revive("main");
  run(3s);
  ASSERT_TRUE(promote("main"));
  revive("standby");
  run(20s);
  EXPECT_EQ(serving_site(), "main");
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(Tiebreaker, TheLastResortLetsTheMainSiteGoOnAloneWithoutLoss) {
  keep_busy(add_writer(0));
  lose("standby");
  lose("third");
  run(10s);
  expect_refusal("--last-resort");
  allows_last_resort_ = true;
  ASSERT_TRUE(promote());
  EXPECT_EQ(span_lost({}, now()), 0s);

  // The rule holds again once they are back.
  allows_last_resort_ = false;
  world().heal();
  run(5s);
  cut_off_main_site();
  EXPECT_TRUE(promote());
}

TEST_P(Tiebreaker, TheLastResortPromotesTheStandbyAlone) {
  lose("main");
  lose("third");
  expect_refusal("--last-resort");
  allows_last_resort_ = true;
  ASSERT_TRUE(promote());
  EXPECT_TRUE(writes(1));
}

// As after an upgrade from 0.9.0, before it is confirmed or after.
class NoTiebreaker : public PromotionStory {
 protected:
  void SetUp() override {
    sim::Setup setup = laid_out("vvv|rr");
    setup.format = consensus::kFormatOfTiebreakers - GetParam() % 2;
    begin(setup);
    allows_last_resort_ = true;
    ASSERT_TRUE(writes(0));
    run(1s);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, NoTiebreaker, some_seeds());

TEST_P(NoTiebreaker, AnOldSiteThatRestartsAloneWaitsForTheStandby) {
  split();
  std::ranges::for_each(world().servers_at("main"), GetParam() < 3 ? &Process::kill : &Process::cut_power);
  ASSERT_TRUE(promote());
  revive("main");
  EXPECT_FALSE(writes(0, 20s));
  EXPECT_THAT(world().survey(), testing::HasSubstr("until a second place agrees"));
}

TEST_P(NoTiebreaker, NorDoesAnHeirWithAnEmptyDiskLetItServe) {
  lose("main");
  ASSERT_TRUE(promote());
  run(1s);
  const Folder whole = server(5).folder();
  lose("standby");
  server(5).swap_folder({});
  server(5).start();
  revive("main");
  EXPECT_FALSE(writes(0, 20s));
  server(5).cut_power();
  server(5).swap_folder(whole);
}

TEST_P(NoTiebreaker, VotersThatRestartOneAtATimeNeedNoStandby) {
  lose("standby");
  for (int restarts = 0; restarts < 6; ++restarts) {
    ServerProcess& first = leader();
    first.kill();
    first.start();
    EXPECT_TRUE(writes(0, 2s));
    run(1s);
  }
}

TEST_P(NoTiebreaker, APowerCutNeedsTheStandbyOrTheLastResortAndLosesNothing) {
  for (const char* site : {"main", "standby"}) lose(site);
  for (const char* site : {"main", "standby"}) revive(site);
  EXPECT_TRUE(writes(0, 10s));
  for (const char* site : {"main", "standby"}) lose(site);
  revive("main");
  EXPECT_FALSE(writes(0, 10s));
  ASSERT_TRUE(promote());
  EXPECT_EQ(span_lost({}, now()), 0s);
}

class ArbiterAsTiebreaker : public PromotionStory {};
INSTANTIATE_TEST_SUITE_P(Seeds, ArbiterAsTiebreaker, some_seeds());

TEST_P(ArbiterAsTiebreaker, StopsAMainSiteThatIsOnlyCutOff) {
  begin(laid_out("vv|rr|a"));
  keep_busy(add_writer(0));
  run(1s);
  cut_off_tiebreaker("main");
  run(1s);
  split();
  cut_both_ways(agent(0), tiebreaker());
  ASSERT_TRUE(promote());
  run(15s);
  EXPECT_TRUE(writes(1));
  EXPECT_FALSE(writes(0, 10s));
}

}  // namespace
}  // namespace larch::sim
