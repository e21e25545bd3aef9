#include <gmock/gmock.h>

#include "sim/scenarios/promotion_story.h"
#include "support/known_issue.h"

// Sound servers serve, and no order that is accepted ends that.
namespace larch::sim {
namespace {

using testing::HasSubstr;

class Serving : public PromotionStory {
 protected:
  void reboot(ServerProcess& machine, Duration off) {
    machine.cut_power();
    run(off);
    machine.start();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Serving, some_seeds());

TEST_P(Serving, AStandbyThatIsLongSilentIsNotNeededAndTakesTheLastResort) {
  begin(laid_out("vvv|rr|t"));
  lose("standby");
  run(35s);
  reboot(tiebreaker(), 8s);
  EXPECT_TRUE(writes(0));
  run(2s);
  split();
  revive("standby");
  EXPECT_FALSE(promote());
  EXPECT_THAT(refusal_, HasSubstr("silent for long"));

  world().network().mend_all();
  run(3s);
  lose("main");
  EXPECT_TRUE(promote()) << refusal_;
}

TEST_P(Serving, AfterThatLastResortTheOldSiteDoesNotStartAlone) {
  begin(laid_out("vvv|rr|t"));
  split();
  run(35s);
  lose("main");
  allows_last_resort_ = true;
  ASSERT_TRUE(promote()) << refusal_;
  cut_off_tiebreaker("main");
  revive("main");
  EXPECT_FALSE(writes(0, 20s));
}

TEST_P(Serving, AStandbyThatRebootsQuicklyNeedsNoTiebreaker) {
  begin(laid_out("vvv|rr|t"));
  lose("third");
  run(7s);
  lose("standby");
  run(2s);
  revive("standby");
  run(8s);
  EXPECT_TRUE(writes(0));
}

TEST_P(Serving, KnownIssueSoDoesOneThatWasOffForLong) {
  begin(laid_out("vvv|rr|t"));
  lose("third");
  run(7s);
  lose("standby");
  run(20s);
  revive("standby");
  expect_broken(writes(0, 20s));
}

TEST_P(Serving, TheLeadSoonGoesToAVoterThatIsHeardAfterALongCut) {
  begin(laid_out("vvv|rr|t"));
  split_servers();
  cut_off_tiebreaker("main");
  run(90s);
  const auto is_elected = [](ServerProcess& each) { return each.raft().is_leader(); };
  ASSERT_TRUE(run_until([&] { return std::ranges::any_of(world().servers(), is_elected); }, 5s));
  ServerProcess& waiting = *std::ranges::find_if(world().servers(), is_elected);
  world().network().mend_all();
  cut_off("standby", waiting);
  cut_both_ways(waiting, tiebreaker());
  EXPECT_TRUE(writes(0, 10s));
}

TEST_P(Serving, NoServerIsRemovedThatTheSiteLeaseNeeds) {
  begin(laid_out("vvv|rrrr|t"));
  for (const uint64_t id : {6, 7, 8}) server(id).cut_power();
  run(2s);
  EXPECT_FALSE(obeys({"member_remove", 4}));
  run(10s);
  EXPECT_TRUE(writes(0));
}

TEST_P(Serving, AClusterIsWholeOnlyIfItsSiteLeaseCanSpareAServer) {
  begin(laid_out("vvv|rr|t"));
  for (const uint64_t id : {4, 5}) {
    EXPECT_TRUE(status().whole());
    server(id).cut_power();
    run(1s);
  }
  EXPECT_FALSE(status().whole());
}

TEST_P(Serving, NoMoveIsMadeToFullDisks) {
  begin(laid_out("vvv|rr|t"));
  for (const uint64_t id : {4, 5}) server(id).set_short_of_space(true);
  run(1s);
  EXPECT_FALSE(obeys({.verb = "site_prefer", .subject = 1}));
  EXPECT_TRUE(writes(0));
}

TEST_P(Serving, AMoveLeavesADeadServerTheSpare) {
  begin(laid_out("vvv|rrrr|t"));
  server(4).cut_power();
  run(1s);
  ASSERT_TRUE(obeys({.verb = "site_prefer", .subject = 1}));
  EXPECT_EQ(serving_site(), "standby");
}

TEST_P(Serving, AFarPreferredSiteKeepsTheLead) {
  sim::Setup setup = laid_out("vv|vv|a");
  setup.between_sites = 40ms;
  begin(setup);
  for (const size_t number : {0, 0, 0}) keep_busy(add_writer(number));
  agent(1).kill();
  ASSERT_TRUE(obeys({.verb = "site_prefer", .subject = 1}));
  run(20s);
  EXPECT_EQ(total(&server::Counters::leads_given_up), 0);
}

TEST_P(Serving, ALostArbiterIsRemovedAfterTheLastResort) {
  begin(laid_out("vv|vv|a"));
  lose("main");
  lose("third");
  allows_last_resort_ = true;
  ASSERT_TRUE(promote("standby"));
  EXPECT_TRUE(obeys({"member_remove", 5}));
  server(5).set_in_service(false);
}

// Whatever is dead, and whatever the operator asks.
TEST_P(Serving, NoOrderThatIsAcceptedEndsService) {
  Random& random = timeline().random();
  begin(laid_out(random.one_of({"vvv|rrrr|t", "vvvr|rrr|t", "vv|vv|a"})));
  const auto any_server = [&] { return 1 + random.below(world().setup().servers); };
  for (int step = 0; step < 6; ++step) {
    ServerProcess& victim = server(any_server());
    victim.cut_power();
    run(8s);
    if (!writes(0)) victim.start();
    run(3s);
    if (!writes(0)) break;
    const uint64_t subject = any_server();
    const consensus::Role role = random.one_of({consensus::Role::voter, consensus::Role::replica});
    const bool removes = random.one_in(2);
    if (obeys({.verb = removes ? "member_remove" : "member_set", .subject = subject, .role = role}) &&
        removes) {
      server(subject).set_in_service(false);
      server(subject).kill();
    }
    run(8s);
    ASSERT_TRUE(writes(0)) << world().survey();
  }
}

}  // namespace
}  // namespace larch::sim
