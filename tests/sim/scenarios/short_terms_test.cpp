#include "sim/scenarios/scenario.h"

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
  Caller& hold_chart(uint32_t format = kNewestFormat) {
    sim::Setup setup = quiet();
    setup.format = format;
    begin(setup);
    Caller& holder = open(1);
    EXPECT_TRUE(call(holder, lock_now(chart)).ok());
    return holder;
  }

  const Key chart = Key::of("PAT", 7);
};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortTerms, some_seeds());
using VeryShortTerms = ShortTerms;
INSTANTIATE_TEST_SUITE_P(Seeds, VeryShortTerms, one_seed());

TEST_P(ShortTerms, IfItsAgentHasDiedTooItEndsFiveSecondsAfterThemThoughWaitsTimeOutMeanwhile) {
  hold_chart();
  agent(1).kill();
  const Pending waiter = start(open(0), Lock{{chart}, LockMode::exclusive, 15s});
  crash_leaders(30, 700ms, 500ms);
  EXPECT_EQ(await(waiter, 0s).status, Status::lock_timeout);
  leader();
  run(4900ms);
  EXPECT_EQ(tally("sessions expired"), 0);
  run(400ms);
  EXPECT_EQ(tally("sessions expired"), 1);
}

TEST_P(ShortTerms, ADeadOrFrozenHoldersLockEndsAfterTenSecondsOfThemIfItsAgentLives) {
  begin();
  // The last is too new to have been in any ping.
  for (int holder = 0; holder < 3; ++holder) {
    ASSERT_TRUE(call(open(1), lock_now(chart.child(holder))).ok());
    if (holder < 2) run(1500ms);
    holder == 0 ? world().clients().back().pause() : world().clients().back().kill();
  }
  crash_leaders(19, 700ms, 500ms);
  EXPECT_EQ(tally("sessions expired"), 3) << "a silent holder kept its lock";
  world().clients().front().kill();
  run(5s);
}

TEST_P(ShortTerms, AnAgentDoesNotSpeakForAHolderThatHasMovedToAFarOne) {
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

TEST_P(VeryShortTerms, ADeadHoldersLockEndsThoughEachIsUnderATickLongAndNobodyCalls) {
  hold_chart();
  world().clients().back().kill();
  crash_leaders(1500, 40ms, 0s);
  EXPECT_EQ(tally("sessions expired"), 1);
  run(15s);
}

TEST_P(ShortTerms, AnOperatorCanEndItMeanwhile) {
  const SessionId holder = hold_chart().session().id();
  agent(1).kill();
  crash_leaders(20, 700ms, 500ms);
  world().admin().give({"session_end", holder.value});
  crash_leaders(12, 700ms, 500ms);
  EXPECT_EQ(tally("sessions expired"), 1);
  run(5s);
}

TEST_P(VeryShortTerms, AnEndedSessionGoesThoughEachIsUnderATickLongAndNobodyCalls) {
  const SessionId holder = hold_chart().session().id();
  world().admin().give({"session_end", holder.value});
  ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 1s));
  world().clients().back().kill();
  crash_leaders(1500, 40ms, 0s);
  EXPECT_EQ(tally("sessions expired"), 1);
  run(15s);
}

TEST_P(ShortTerms, BeforeAnUpgradeIsConfirmedTheyExpireNoFarHolderEither) {
  hold_chart(state::kFormat7);
  move_away(1);
  crash_leaders(850, 120ms, 500ms);
  run(5s);
  EXPECT_EQ(tally("sessions expired"), 0);
  agent(1).kill();
  run(11s);
  EXPECT_EQ(tally("sessions expired"), 1);
}

TEST_P(ShortTerms, AFarHolderThatCanConnectToNoServerOutlastsTenLeasesOfThem) {
  begin();
  ASSERT_TRUE(call(open(0), lock_now(chart)).ok());
  move_away(0);
  crash_leaders(850, 120ms, 500ms);
  run(5s);
  EXPECT_EQ(tally("sessions expired"), 0);
}

TEST_P(ShortTerms, ItOutlastsTheirEndThoughItsAgentIsThenTwoSecondsLate) {
  begin();
  ASSERT_TRUE(call(open(0), lock_now(chart)).ok());
  move_away(0);
  // Now and then a renewal gets through.
  for (int round = 0; round < 10; ++round) {
    crash_leaders(200, 120ms, 500ms);
    leader();
    for (ServerProcess& server : world().servers()) cut_both_ways(server, agent(0));
    run(2s);
    ASSERT_EQ(tally("sessions expired"), 0);
    world().network().mend_all();
    move_away(0);
    run(10s);
  }
  EXPECT_EQ(tally("sessions expired"), 0);
}

}  // namespace
}  // namespace larch::sim
