#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

using server::Counters;

// Every agent is sent to a steward, and has read `shared`.
class Stewards : public Scenario {
 protected:
  static constexpr size_t kAgents = 6;

  void begin_with(std::string_view layout, sim::Setup setup = quiet()) {
    setup.lay_out(layout);
    setup.between_sites = 20ms;
    setup.agents = kAgents;
    setup.server.forced_wards_percent = 100;
    begin(setup);
    for (size_t number = 0; number < kAgents; ++number) callers.push_back(&open(number));
    run(3s);
    read_everywhere(std::nullopt);
    run(50ms);
  }

  void read_everywhere(const std::optional<std::string>& expected) {
    for (Caller* caller : callers) EXPECT_EQ(call(*caller, Get{shared}).value, expected);
  }

  // Each agent increments it.
  Duration time_to_write_everywhere() {
    const Time began = now();
    std::vector<Pending> writes;
    writes.reserve(kAgents);
    for (Caller* caller : callers) writes.push_back(start(*caller, Increment{shared}));
    for (const Pending& write : writes) EXPECT_TRUE(await(write).ok());
    return now() - began;
  }

  server::LeaderTerm::Load load_of(ServerProcess& server) { return server.core().health(server.now()).load; }
  ServerProcess& replica() { return world().servers().at(3); }

  const Key shared = Key::of("D", 1, "name");
  std::vector<Caller*> callers;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Stewards, some_seeds());

TEST_P(Stewards, TheLeaderNeitherReadsNorLeasesNorRecallsForTheirAgents) {
  begin_with("vvvr");
  const Counters before = leader().core().counters();
  EXPECT_EQ(before.reads, 0);
  EXPECT_EQ(load_of(leader()).wards, kAgents);
  EXPECT_EQ(load_of(leader()).ranges, 0);
  ASSERT_TRUE(call(*callers[0], Set{shared, "new"}).ok());
  EXPECT_EQ(leader().core().counters().recalls, before.recalls);
  EXPECT_EQ(leader().core().counters().recalls_by_stewards, kAgents - 1);
  read_everywhere("new");
}

TEST_P(Stewards, AKilledReplicaStallsNoWriteFor50ms) {
  begin_with("vvvr");
  ASSERT_GT(load_of(replica()).ranges, 0);
  replica().kill();
  EXPECT_LT(time_to_write_everywhere(), 50ms);
  read_everywhere("6");
}

TEST_P(Stewards, AFrozenReplicaStallsNoWriteFor100ms) {
  begin_with("vvvr");
  ASSERT_GT(load_of(replica()).ranges, 0);
  replica().pause();
  EXPECT_LT(time_to_write_everywhere(), 100ms);
  replica().resume();
  read_everywhere("6");
}

TEST_P(Stewards, AReplicaThatIsCutOffStallsNoWriteFor100ms) {
  begin_with("vvvr");
  cut_from_servers(replica());
  EXPECT_LT(time_to_write_everywhere(), 100ms);
  read_everywhere("6");
}

TEST_P(Stewards, OneThatIsCutOffWithItsAgentsHoldsWritesForOneLeaseAndThenAnswersNothing) {
  sim::Setup setup = quiet();
  setup.raft.election_timeout = 1s;  // Else it would drop its agents by itself, before their leases end.
  begin_with("vvvr", setup);
  for (size_t number = 1; number < kAgents; ++number) cut_both_ways(agent(number), leader());
  cut_from_servers(replica());
  const Key unread = Key::of("E", 1);
  ASSERT_TRUE(await(start(*callers[0], Set{unread, "new"}), 520ms).ok());
  std::vector<Pending> reads;
  reads.reserve(kAgents);
  for (Caller* caller : callers) reads.push_back(start(*caller, Get{unread}));
  for (const Pending& read : reads) EXPECT_EQ(await(read).value, "new");
}

TEST_P(Stewards, NoNoticePassesALargeRangeThatTheLeaderHasRead) {
  sim::Setup setup = quiet();
  setup.server.max_steward_reads = 0;
  begin_with("vvv", setup);
  Random random(1);
  for (int line = 1; line <= 100; ++line) {
    std::string text(2000, ' ');
    for (char& byte : text) byte = static_cast<char>(random.between(0, 255));
    ASSERT_TRUE(call(*callers[0], Set{Key::of("NOTE", 1, line), text}).ok());
  }
  for (const size_t which : {0, 1})
    world().network().shape(leader(), follower(which), {.bits_per_second = 20'000'000});
  const Key title = Key::of("NOTE", 1, 0);
  const Pending first = start(*callers[1], Get{title});
  run(10ms);
  ASSERT_TRUE(call(*callers[0], Set{title, "new"}).ok());
  ASSERT_TRUE(await(first).ok());
  EXPECT_EQ(call(*callers[1], Get{title}).value, "new");
}

TEST_P(Stewards, OneThatIsAlwaysLateLosesItsAgents) {
  begin_with("vvvr");
  world().network().shape(replica(), leader(), {.delay = 30ms});
  keep_writing(*callers[0], 2s);
  EXPECT_LT(keep_writing(*callers[0], 3s), 20ms);
  EXPECT_EQ(total(&Counters::stewards_dismissed), 1);
}

TEST_P(Stewards, NoneLosesItsAgentsIfAllAreAsLate) {
  begin_with("vvv");
  for (const size_t which : {0, 1}) world().network().shape(follower(which), leader(), {.delay = 30ms});
  keep_writing(*callers[0], 3s);
  EXPECT_EQ(total(&Counters::stewards_dismissed), 0);
}

TEST_P(Stewards, AFrozenAgentHoldsOnlyWritesToItsOwnRanges) {
  begin_with("vvv");
  agent(1).pause();
  const Pending held = start(*callers[0], Set{shared, "new"});
  EXPECT_LT(keep_writing(*callers[2], 50ms), 30ms);
  EXPECT_FALSE(held->has_value());
  EXPECT_TRUE(await(held, 500ms).ok());
  EXPECT_EQ(total(&Counters::stewards_dismissed), 0);
}

TEST_P(Stewards, ATransferStallsNoWriteFor100ms) {
  begin_with("vvv");
  const Term term = leader().raft().term();
  leader().core().transfer_leadership(leader().now());
  leader().request_poll();
  EXPECT_LT(keep_writing(*callers[0], 1s), 100ms);
  EXPECT_GT(leader().raft().term(), term);
}

TEST_P(Stewards, AStandbyOnlyRelaysAndNoWriteWaitsForIt) {
  begin_with("vvv|rr");
  for (size_t server = 0; server < 3; ++server) cut_both_ways(agent(1), world().servers().at(server));
  run(8s);
  ASSERT_TRUE(call(*callers[1], Get{shared}).ok());
  EXPECT_EQ(load_of(leader()).relayed_agents, load_of(leader()).wards + 1);
  EXPECT_LT(keep_writing(*callers[0], 1s), 20ms);
}

}  // namespace
}  // namespace larch::sim
