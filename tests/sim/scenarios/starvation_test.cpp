#include <set>

#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

using server::Counters;

// Machines that keep denying their servers a processor, each time too briefly for an election.
class Starvation : public Scenario {
 protected:
  static constexpr size_t kAgents = 6;

  void begin_with_relays() {
    sim::Setup setup = quiet();
    setup.lay_out("vvvr");
    setup.agents = kAgents;
    setup.server.forced_relay_percent = 100;
    begin(setup);
    run(3s);
  }
  void TearDown() override {
    starved.clear();
    run(200ms);
    Scenario::TearDown();
  }

  void starve(ServerProcess& server, Duration longest) {
    starved.insert(&server);
    steal_from(server, longest, [this, &server] { return starved.contains(&server); });
  }
  void steal_from(ServerProcess& server, Duration longest, const std::function<bool()>& applies) {
    const bool steals = applies();
    if (steals) server.pause();
    timeline().after(timeline().random().between(longest / 4, longest), [=, this, &server] {
      if (steals) server.resume();
      timeline().after(longest / 3, [=, this, &server] { steal_from(server, longest, applies); });
    });
  }
  // Of two followers. Other things being equal, the one with the lower id is the heir.
  ServerProcess& first_in_line() { return follower(follower(0).id() < follower(1).id() ? 0 : 1); }
  ServerProcess& last_in_line() { return follower(follower(0).id() < follower(1).id() ? 1 : 0); }
  size_t relayed() { return leader().core().health(leader().now()).load.relayed_agents; }

  std::set<const ServerProcess*> starved;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Starvation, some_seeds());

TEST_P(Starvation, ALeaderHandsOverToTheOneVoterThatIsFed) {
  begin();
  Caller& caller = open(0);
  const ServerProcess& fed = follower(1);
  const uint64_t terms = total(&Counters::terms_led);
  starve(follower(0), 60ms);
  starve(leader(), 60ms);
  keep_writing(caller, 6s);
  EXPECT_EQ(&leader(), &fed);
  keep_writing(caller, 10s);
  EXPECT_EQ(total(&Counters::terms_led), terms + 1);
}

TEST_P(Starvation, ALeaderPassesOverAVoterWhoseDiskIsNearlyFull) {
  begin();
  Caller& caller = open(0);
  const ServerProcess& sound = last_in_line();
  first_in_line().set_short_of_space(true);
  starve(leader(), 60ms);
  for (const Time end = now() + 6s; now() < end; run(10ms)) {
    // A known issue: the heir refuses growth if the full voter is the first to answer it.
    const Status status = call(caller, Increment{Key::of("N")}).status;
    EXPECT_TRUE(status == Status::ok || status == Status::unavailable);
  }
  EXPECT_EQ(&leader(), &sound);
  keep_writing(caller, 1s);
}

TEST_P(Starvation, ALeaderPassesOverAVoterThatIsCutOffFromTheOthers) {
  sim::Setup setup = quiet();
  setup.servers = 5;
  begin(setup);
  Caller& caller = open(0);
  ServerProcess& starving = leader();
  ServerProcess& lonely = world().server(ServerId{starving.id().value == 1 ? 2U : 1U});
  for (ServerProcess& other : world().servers()) {
    if (&other != &starving && &other != &lonely) cut_both_ways(lonely, other);
  }
  starve(starving, 60ms);
  EXPECT_LT(keep_writing(caller, 6s), 2s);
  EXPECT_NE(&leader(), &starving);
  EXPECT_NE(&leader(), &lonely);
  EXPECT_EQ(world().log().terms_led(), 2);
}

TEST_P(Starvation, TheLeadMovesAtMostOnceIfEveryCommitNeedsTheStarvedServer) {
  begin();
  Caller& caller = open(0);
  cut_both_ways(first_in_line(), last_in_line());
  starve(leader(), 60ms);
  EXPECT_LT(keep_writing(caller, 20s), 2s);
  EXPECT_LE(world().log().terms_led(), 2);
}

TEST_P(Starvation, WritesAreSoonPromptAgainIfOnlyTheLeaderStarves) {
  begin();
  Caller& caller = open(0);
  starve(leader(), 100ms);
  keep_writing(caller, 6s);
  EXPECT_LT(keep_writing(caller, 3s), 30ms);
}

TEST_P(Starvation, TheLeadStaysIfAllStarveAndWorkStillEnds) {
  begin_with_relays();
  Caller& caller = open(0);
  const Term term = leader().raft().term();
  for (ServerProcess& server : world().servers()) starve(server, 100ms);
  EXPECT_LT(keep_writing(caller, 20s), 2s);
  EXPECT_EQ(leader().raft().term(), term);
}

TEST_P(Starvation, TheLeadGoesRoundEverMoreSeldomIfTheStarvationComesWithIt) {
  begin();
  Caller& caller = open(0);
  const uint64_t terms = total(&Counters::terms_led);
  for (ServerProcess& server : world().servers()) {
    starved.insert(&server);
    steal_from(server, 60ms, [&] { return starved.contains(&server) && server.leads(); });
  }
  keep_writing(caller, 50s);
  EXPECT_LE(total(&Counters::terms_led), terms + 2);
  run(120s);
  EXPECT_LE(total(&Counters::terms_led), terms + 6);
}

TEST_P(Starvation, AgentsAreNotSentBackToStarvedFollowersUntilThoseAreFed) {
  begin_with_relays();
  Caller& caller = open(0);
  ASSERT_EQ(relayed(), kAgents);
  // It answers Raft, so that the others seem silent, but it can take no agent.
  ServerProcess& fed = follower(0);
  for (size_t number = 0; number < kAgents; ++number) cut_both_ways(agent(number), fed);
  for (ServerProcess& server : world().servers()) {
    if (&server != &leader() && &server != &fed) starve(server, 150ms);
  }
  keep_writing(caller, 6s);
  const uint64_t rescues = total(&Counters::rescues);
  keep_writing(caller, 20s);
  EXPECT_EQ(total(&Counters::rescues), rescues);
  starved.clear();
  EXPECT_TRUE(run_until([&] { return relayed() == kAgents; }, 20s));
}

}  // namespace
}  // namespace larch::sim
