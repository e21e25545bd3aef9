#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class Routing : public Scenario {
 protected:
  static constexpr size_t kAgents = 10;

  void begin_with(uint32_t packet_budget, size_t idle_agents = 0) {
    sim::Setup setup = quiet();
    setup.agents = kAgents + idle_agents;
    setup.server.packet_budget = packet_budget;
    setup.server.least_escrow_saving = -10s;
    begin(setup);
    for (size_t number = 0; number < kAgents; ++number) callers_.push_back(&open(number));
  }

  // Every agent makes one write after another.
  void work(Duration span, Duration pause = {}) {
    for (const Time end = now() + span; now() < end && !failed();) {
      std::vector<Pending> writes;
      writes.reserve(kAgents);
      for (Caller* caller : callers_) writes.push_back(start(*caller, Increment{Key::of("N")}));
      for (const Pending& write : writes) EXPECT_TRUE(await(write).ok());
      run(pause);
    }
  }
  void move_leaders_name() { world().move_name(leader().id()); }  // To where nothing listens.
  size_t away() {
    return std::ranges::count_if(world().agents(),
                                 [](AgentProcess& each) { return each.counters().relayed != 0; });
  }

 private:
  std::vector<Caller*> callers_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Routing, one_seed());

TEST_P(Routing, WithoutABudgetNoAgentIsMoved) {
  begin_with(0);
  work(2s);
  EXPECT_EQ(away(), 0);
}

TEST_P(Routing, ALeaderNearItsBudgetKeepsAFifthOfItsAgentsAndCallsTheRestBackOnceItIsQuiet) {
  begin_with(1000);
  work(500ms);
  EXPECT_EQ(away(), 0);
  work(3s);
  EXPECT_EQ(away(), kAgents * 4 / 5);
  run(2s);
  EXPECT_EQ(away(), 0);
}

TEST_P(Routing, AgentsReturnAfterABurstIfTheSteadyLoadFitsTheBudget) {
  begin_with(1000);
  const Duration pause = 25ms;  // That uses over half of it.
  work(3s, pause);
  ASSERT_EQ(away(), 0);
  work(3s);
  ASSERT_EQ(away(), kAgents * 4 / 5);
  work(4s, pause);
  EXPECT_EQ(away(), 0);
}

TEST_P(Routing, AgentsThatAreSentAwayInVainDoNotHideOneThatCannotReachTheLeader) {
  begin_with(1000, /*idle_agents=*/1);
  Caller& holder = open(kAgents);
  ASSERT_TRUE(call(holder, Lock{{Key::of("P")}}).ok());
  move_leaders_name();
  work(3s);
  agent(kAgents).kill();
  agent(kAgents).start();
  work(12s);
  EXPECT_EQ(call(holder, Increment{Key::of("N")}).status, Status::ok);
}

TEST_P(Routing, AgentsThatAreSentAwayInVainDoNotMoveTheLead) {
  begin_with(1000);
  const Term term = leader().raft().term();
  move_leaders_name();
  work(12s);
  EXPECT_EQ(leader().raft().term(), term);
}

TEST_P(Routing, EscrowIsClosedWhileMostAgentsAreAway) {
  begin_with(1000);
  run(2s);
  ASSERT_TRUE(leader().raft().escrow().id);
  work(4s);
  EXPECT_FALSE(leader().raft().escrow().id);
  run(4s);
  EXPECT_TRUE(leader().raft().escrow().id);
}

}  // namespace
}  // namespace larch::sim
