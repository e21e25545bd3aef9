#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// Agent 0 reaches the leader only through followers, and loses the one that it uses. Its next attachment then
// gives up a lease that the leader would else wait out. Agent 1 writes, and agent 2 uses the next follower.
class GivenUpLease : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.agents = 3;
    begin(setup);
    writer = &open(1);
    ASSERT_TRUE(call(*writer, Set{name, "old"}).ok());
    send_through(agent(0), follower(0));
    world().network().mend(agent(0), follower(1));
    world().network().mend(follower(1), agent(0));
    send_through(agent(2), follower(1));
  }

  void send_through(AgentProcess& agent, ServerProcess& way) {
    for (ServerProcess& server : world().servers()) {
      if (&server != &way) cut_both_ways(agent, server);
    }
    run(4s);
    ASSERT_EQ(agent.counters().relayed, 1);
  }
  // Often enough for a copy, if its agent gives any.
  Caller& reader_at(size_t number) {
    Caller& reader = open(number);
    run(12s);
    for (int i = 0; i < 50; ++i) EXPECT_EQ(call(reader, Get{name}).value, "old");
    EXPECT_GT(agent(number).counters().reads_cached, 0);
    return reader;
  }
  void lose_the_follower() {
    const uint64_t before = agent(0).counters().attachments;
    follower(0).kill();
    ASSERT_TRUE(run_until([&] { return agent(0).counters().attachments > before; }, 50ms));
  }
  // Frozen, the agent can't answer a recall, and only a copy could answer its client.
  Duration write_past(size_t number, Caller& reader) {
    agent(number).pause();
    const Time began = now();
    EXPECT_TRUE(call(*writer, Set{name, "new"}).ok());
    const Duration took = now() - began;
    const Pending read = start(reader, Get{name});
    run(10ms);
    agent(number).resume();
    EXPECT_EQ(await(read).value, "new");
    return took;
  }

  const Key name = Key::of("P", 1, 1);
  Caller* writer = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, GivenUpLease, some_seeds());

TEST_P(GivenUpLease, HoldsUpNoWriteAndAnswersNoRead) {
  Caller& reader = reader_at(0);
  lose_the_follower();
  EXPECT_LT(write_past(0, reader), 50ms);
}

TEST_P(GivenUpLease, EndsNoOtherAgentsLease) {
  Caller& reader = reader_at(2);
  lose_the_follower();
  EXPECT_GT(write_past(2, reader), 50ms);
}

}  // namespace
}  // namespace larch::sim
