#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

using server::Counters;

// Links that are bad but not cut.
class LimpingLeader : public Scenario {
 protected:
  void begin_with_agents(size_t agents) {
    sim::Setup setup = quiet();
    setup.agents = agents;
    begin(setup);
    first = &leader();
    writer = &open(0);
    keep_writing(*writer, 1s);
  }
  // So that the agent is not idle, and has a say.
  void keep_busy(size_t agent) { keep_busy(open(agent), Key::of("BUSY", static_cast<int64_t>(agent))); }
  void keep_busy(Caller& caller, const Key& key) {
    if (is_over) return;
    start(caller, Increment{key});
    timeline().after(500ms, [this, &caller, key] { keep_busy(caller, key); });
  }
  void TearDown() override {
    is_over = true;
    run(2s);
    Scenario::TearDown();
  }
  void spoil(Process& one, Process& other, const Shape& shape) {
    world().network().shape(one, other, shape);
    world().network().shape(other, one, shape);
  }
  void spoil_port(Process& process, const Shape& shape) {
    for (Process* other : world().machines()) spoil(process, *other, shape);
  }
  bool calls_itself_sound(ServerProcess& server) {
    const auto members = server.core().health(server.now()).raft.members;
    return std::ranges::any_of(members,
                               [&](const auto& peer) { return peer.member.id == server.id() && peer.sound; });
  }

  ServerProcess* first = nullptr;
  Caller* writer = nullptr;
  bool is_over = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LimpingLeader, some_seeds());

TEST_P(LimpingLeader, OneThatLosesPacketsHandsOverForGood) {
  begin_with_agents(3);
  spoil_port(*first, {.loss_odds = 10});
  keep_writing(*writer, 5s);
  EXPECT_NE(&leader(), first);
  const uint64_t terms = total(&Counters::terms_led);
  keep_writing(*writer, 30s);
  EXPECT_EQ(total(&Counters::terms_led), terms);
}

TEST_P(LimpingLeader, OneThatDropsLargeFramesIsReplacedThoughOnlyOneAgentSendsAny) {
  begin_with_agents(3);
  spoil_port(*first, {.largest_frame = 1500});
  for (int note = 0; note < 10; ++note)
    EXPECT_TRUE(await(start(*writer, Update(Set{Key::of("NOTE"), std::string(4000, 'x')})), 1500ms).ok());
  EXPECT_NE(&leader(), first);
  EXPECT_LT(keep_writing(*writer, 10s), 1s);
}

TEST_P(LimpingLeader, OneThatOnlyTheAgentsFindSlowHandsOver) {
  begin_with_agents(3);
  keep_busy(1);
  for (size_t number = 0; number < 2; ++number) spoil(*first, agent(number), {.delay = 60ms});
  keep_writing(*writer, 4s);
  EXPECT_NE(&leader(), first);
  EXPECT_LT(keep_writing(*writer, 10s), 30ms);
}

TEST_P(LimpingLeader, OneThatIsFarFromTwoNearServersHandsOverOnce) {
  begin_with_agents(2);
  spoil(*first, follower(0), {.delay = 105ms});
  spoil(*first, follower(1), {.delay = 105ms});
  keep_writing(*writer, 20s);
  EXPECT_NE(&leader(), first);
  EXPECT_EQ(world().log().terms_led(), 2);
}

TEST_P(LimpingLeader, OneAgentOfTwoMovesNothing) {
  begin_with_agents(2);
  if (GetParam() % 2 == 0) keep_busy(1);
  spoil(*first, agent(0), {.delay = 60ms});
  keep_writing(*writer, 15s);
  EXPECT_EQ(world().log().terms_led(), 1) << "one agent moved the lead";
}

TEST_P(LimpingLeader, AnOnlyAgentWhoseOwnLinkIsBadMovesNothing) {
  begin_with_agents(1);
  spoil_port(agent(0), {.delay = 40ms, .loss_odds = 10});
  keep_writing(*writer, 60s);
  EXPECT_EQ(world().log().terms_led(), 1);
}

TEST_P(LimpingLeader, ALossyFollowerMovesNothing) {
  begin_with_agents(3);
  spoil_port(follower(), {.loss_odds = 10});
  keep_writing(*writer, 30s);
  EXPECT_EQ(total(&Counters::leads_given_up), 0);
}

TEST_P(LimpingLeader, OneThatCannotHandOverIsNotCalledSound) {
  begin_with_agents(2);
  EXPECT_TRUE(calls_itself_sound(*first));
  follower(0).set_short_of_space(true);
  follower(1).set_short_of_space(true);
  spoil_port(*first, {.delay = 40ms});
  run(3s);
  ASSERT_EQ(&leader(), first);
  EXPECT_FALSE(calls_itself_sound(*first));
  spoil_port(*first, {});
  run(1s);
  EXPECT_TRUE(calls_itself_sound(*first));
}

TEST_P(LimpingLeader, TheLeadReturnsToThePreferredSiteOnlyOnceThatIsWell) {
  sim::Setup setup = quiet();
  setup.lay_out("v|v|v");
  begin(setup);
  run(5s);
  first = &leader();
  writer = &open(0);
  keep_busy(1);
  for (size_t number = 0; number < 2; ++number) spoil(*first, agent(number), {.delay = 100ms});
  keep_writing(*writer, 5s);
  const uint64_t terms = total(&Counters::terms_led);
  keep_writing(*writer, 30s);
  EXPECT_NE(&leader(), first);
  EXPECT_EQ(total(&Counters::terms_led), terms);
  spoil_port(*first, {});
  keep_writing(*writer, 15s);
  EXPECT_EQ(&leader(), first);
}

}  // namespace
}  // namespace larch::sim
