#include <gmock/gmock.h>

#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class MovedName : public Scenario {
 protected:
  // The keeper hangs, and is started on another machine. Then it wakes, with all its connections.
  void replace_keeper() {
    sim::Setup setup = quiet();
    setup.weather.latency = 2ms;
    begin(setup);
    caller = &open(0);
    keep_writing(*caller, 1s);
    first = &leader();
    old = &world().server(first->raft().escrow().keepers.at(0));
    third = &follower(&follower() == old ? 1 : 0);
    old->pause();
    next = &world().move_name(old->id());
    next->start();
    ASSERT_TRUE(run_until([&] { return next->raft().verified(); }, 10s));
    old->resume();
  }

  // The leader goes on over its old connections. An agent that has lost its own can't make new ones to it.
  void move_leaders_name(size_t servers = 3) {
    sim::Setup setup = quiet();
    setup.servers = servers;
    begin(setup);
    caller = &open(0);
    ASSERT_TRUE(call(*caller, Lock{{Key::of("P")}}).ok());
    old = &leader();
    next = &world().move_name(old->id());
    agent(0).kill();
    agent(0).start();
  }
  void expect_session_to_last() {
    run(15s);
    EXPECT_EQ(call(*caller, Increment{Key::of("N")}).status, Status::ok);
  }

  Caller* caller = nullptr;
  ServerProcess* first = nullptr;
  ServerProcess* old = nullptr;
  ServerProcess* next = nullptr;
  ServerProcess* third = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MovedName, some_seeds());

TEST_P(MovedName, TheOldProcessMakesNoSecondQuorum) {
  replace_keeper();
  cut_both_ways(*third, *first);
  cut_both_ways(*third, *next);
  keep_writing(*caller, 3s);
  EXPECT_EQ(world().leader(), first);
}

TEST_P(MovedName, OnlyTheNewProcessTakesDeposits) {
  replace_keeper();
  isolate(*third);
  run(100ms);
  const uint64_t before = old->core().counters().deposits;
  keep_writing(*caller, 6s);
  EXPECT_EQ(old->core().counters().deposits, before);
  EXPECT_GT(next->core().counters().deposits, 0);
}

TEST_P(MovedName, TheOtherFollowerFindsTheNewProcessWhenTheLeaderDies) {
  replace_keeper();
  first->kill();
  EXPECT_LT(keep_writing(*caller, 3s), 3s);
}

TEST_P(MovedName, AgentsFollowTheNewProcessWhenItLeads) {
  replace_keeper();
  run(1500ms);
  first->post([&] { first->core().transfer_leadership(first->now(), next->id()); });
  EXPECT_LT(keep_writing(*caller, 5s), 2s);
  EXPECT_EQ(world().leader(), next);
}

TEST_P(MovedName, ALeaderWhoseNameLeadsToAnotherProcessCostsNoSession) {
  move_leaders_name();
  next->start();
  expect_session_to_last();
}

TEST_P(MovedName, ALeaderWhoseNameLeadsNowhereCostsNoSession) {
  move_leaders_name(5);
  isolate(*next);
  expect_session_to_last();
}

TEST_P(MovedName, TheOldProcessStillVotesForTheSuccessorThatItNeeds) {
  move_leaders_name();
  follower().kill();
  next->start();
  expect_session_to_last();
}

}  // namespace
}  // namespace larch::sim
