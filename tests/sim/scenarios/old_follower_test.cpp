#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class OldFollower : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, OldFollower, some_seeds());

// It decodes what it passes on, and at an unknown kind would hang up on the leader, for all its agents.
TEST_P(OldFollower, IsGivenNothingToPassOnThatItDoesNotKnow) {
  sim::Setup setup = quiet();
  setup.old_servers = 1;
  setup.server.fewest_agents_to_spread = 1;
  setup.server.crowding_packets = -1;
  begin(setup);
  world().admin().give({"transfer", 2});
  run(1s);
  cut_both_ways(agent(0), leader());
  run(3s);
  ASSERT_EQ(agent(0).counters().relayed, 1);
  keep_writing(open(0), 3s);
  EXPECT_EQ(tally("relayed messages that an old server would refuse"), 0);
}

}  // namespace
}  // namespace larch::sim
