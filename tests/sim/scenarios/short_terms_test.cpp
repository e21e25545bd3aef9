#include "sim/scenarios/scenario.h"
#include "support/known_issue.h"

namespace larch::sim {
namespace {

class ShortTerms : public Scenario {
 protected:
  void crash_leaders(int terms, Duration length, Duration down) {
    for (int term = 0; term < terms; ++term) {
      ServerProcess& victim = leader();
      run(length);
      victim.kill();
      timeline().after(down, [&victim] { victim.start(); });
    }
  }
  // As far as a link may be.
  void move_away(size_t which) {
    for (ServerProcess& server : world().servers()) {
      world().network().shape(server, agent(which), {.delay = 250ms, .handshake = 1s});
      world().network().shape(agent(which), server, {.delay = 250ms});
    }
    run(5s);
  }
  void hold_chart() {
    begin();
    ASSERT_TRUE(call(open(1), lock_now(chart)).ok());
  }

  const Key chart = Key::of("PAT", 7);
};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortTerms, some_seeds());
using VeryShortTerms = ShortTerms;
INSTANTIATE_TEST_SUITE_P(Seeds, VeryShortTerms, one_seed());

TEST_P(ShortTerms, TheLockOfAHolderThatDiedWithItsAgentEndsAfterAbout260SecondsOfThem) {
  hold_chart();
  agent(1).kill();
  crash_leaders(372, 700ms, 500ms);
  crash_leaders(75, 700ms, 500ms);  // For each term's last tick, which is lost.
  EXPECT_EQ(tally("sessions expired"), 1);
  run(5s);
}

TEST_P(ShortTerms, AfterTenIfItsAgentSaysThatItIsSilent) {
  begin();
  // Each lease would be slowed by itself. The last is too new to have been in any ping.
  for (int holder = 0; holder < 3; ++holder) {
    ASSERT_TRUE(call(open(1), lock_now(chart.child(holder))).ok());
    if (holder < 2) run(1500ms);
    holder == 0 ? world().clients().back().pause() : world().clients().back().kill();
  }
  crash_leaders(19, 700ms, 500ms);
  EXPECT_EQ(tally("sessions expired"), 3);
  world().clients().front().kill();
  run(5s);
}

TEST_P(ShortTerms, AnAgentDoesNotSaySoOfAHolderThatHasMovedToAFarOne) {
  sim::Setup setup = quiet();
  setup.clients_know_two_agents = true;
  begin(setup);
  ASSERT_TRUE(call(open(0), lock_now(chart)).ok());
  move_away(1);
  agent(0).pause();
  run(4s);
  agent(0).resume();
  run(3s);
  world().network().cut(world().clients().back(), agent(0));
  crash_leaders(200, 120ms, 500ms);
  EXPECT_EQ(tally("sessions expired"), 0);
  run(15s);
}

TEST_P(VeryShortTerms, ItEndsThoughEachIsUnderATickLongAndNobodyCalls) {
  hold_chart();
  world().clients().back().kill();
  crash_leaders(1500, 40ms, 0s);
  EXPECT_EQ(tally("sessions expired"), 1);
  run(15s);
}

TEST_P(ShortTerms, AFarHolderThatCanConnectToNoServerOutlastsTenLeasesOfThem) {
  begin();
  ASSERT_TRUE(call(open(0), lock_now(chart)).ok());
  move_away(0);
  crash_leaders(850, 120ms, 500ms);
  run(5s);
  EXPECT_EQ(tally("sessions expired"), 0);
}

// A term of 2 s leaves only the lease's last 250 ms, however little of the rest had a leader within reach.
TEST_P(ShortTerms, KnownIssueItOutlastsTheirEndThoughItsAgentIsThenTwoSecondsLate) {
  begin();
  ASSERT_TRUE(call(open(0), lock_now(chart)).ok());
  move_away(0);
  // Now and then a renewal gets through.
  for (int round = 0; round < 10 && tally("sessions expired") == 0; ++round) {
    crash_leaders(200, 120ms, 500ms);
    leader();
    for (ServerProcess& server : world().servers()) cut_both_ways(server, agent(0));
    run(2s);
    ASSERT_EQ(tally("sessions expired"), 0);
    world().network().mend_all();
    move_away(0);
    run(10s);
  }
  expect_broken(tally("sessions expired") == 0);
}

}  // namespace
}  // namespace larch::sim
