#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class CutLinks : public Scenario {
 protected:
  // One on each agent, and idle.
  std::vector<Caller*> holders_at(Duration round_trip) {
    std::vector<Caller*> holders;
    for (size_t each = 0; each < world().agents().size(); ++each) {
      holders.push_back(&open(each));
      EXPECT_TRUE(call(*holders.back(), Lock{{Key::of("P", static_cast<int>(each))}}).ok());
      for (ServerProcess& server : world().servers()) {
        world().network().shape(agent(each), server, {.delay = round_trip / 2});
        world().network().shape(server, agent(each), {.delay = round_trip / 2, .handshake = 2 * round_trip});
      }
    }
    run(4s);
    return holders;
  }
  size_t sessions_lost(const std::vector<Caller*>& holders) {
    return std::ranges::count_if(holders,
                                 [&](Caller* holder) { return !call(*holder, Get{Key::of("P")}).ok(); });
  }

  size_t sessions_lost_reaching_one_of(size_t servers) {
    sim::Setup setup = quiet();
    setup.servers = servers;
    setup.agents = 12;
    begin(setup);
    const std::vector<Caller*> holders = holders_at(500ms);
    const ServerProcess* reached = &follower();
    for (AgentProcess& each : world().agents()) {
      for (ServerProcess& server : world().servers()) {
        if (&server != reached) cut_both_ways(each, server);
      }
      run(Duration(1s) / setup.agents);
    }
    run(15s);
    return sessions_lost(holders);
  }

  // Each agent is cut off at another moment of the second between two pings.
  size_t sessions_lost_in_a_cut(Duration cut, Duration round_trip, sim::Setup setup = quiet()) {
    constexpr size_t kAgents = 20;
    setup.agents = kAgents;
    begin(setup);
    const std::vector<Caller*> holders = holders_at(round_trip);
    for (AgentProcess& each : world().agents()) {
      for (ServerProcess& server : world().servers()) {
        cut_both_ways(each, server);
        world().timeline().after(cut, [this, &each, &server] {
          world().network().mend(each, server);
          world().network().mend(server, each);
        });
      }
      run(Duration(1s) / kAgents);
    }
    run(cut + 6s);
    return sessions_lost(holders);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, CutLinks, some_seeds());

TEST_P(CutLinks, ANearAgentsSessionsOutliveACutOfUnderSevenSeconds) {
  EXPECT_EQ(sessions_lost_in_a_cut(6970ms, 10ms), 0);
}

TEST_P(CutLinks, AFarAgentsSessionsOutliveACutOfUnderSevenSeconds) {
  EXPECT_EQ(sessions_lost_in_a_cut(6970ms, 495ms), 0);
}

TEST_P(CutLinks, TheyDoSoUnderAPacketBudget) {
  sim::Setup setup = quiet();
  setup.server.packet_budget = 20'000;
  EXPECT_EQ(sessions_lost_in_a_cut(6970ms, 495ms, setup), 0);
}

TEST_P(CutLinks, TheyDoSoWhileTheirClientsGoFromAgentToAgent) {
  sim::Setup setup = quiet();
  setup.clients_know_two_agents = true;
  EXPECT_EQ(sessions_lost_in_a_cut(6970ms, 495ms, setup), 0);
}

TEST_P(CutLinks, AFarAgentFindsTheOneServerOfFiveThatItStillReaches) {
  EXPECT_EQ(sessions_lost_reaching_one_of(5), 0);
}

TEST_P(CutLinks, AFarAgentFindsTheOneServerOfNineThatItStillReaches) {
  EXPECT_EQ(sessions_lost_reaching_one_of(9), 0);
}

}  // namespace
}  // namespace larch::sim
