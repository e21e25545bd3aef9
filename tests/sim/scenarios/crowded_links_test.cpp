#include <random>

#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

constexpr uint64_t kMegabit = 1'000'000;

// Links at the limits in docs/sizing.md, with more work than they carry in a lease. An idle session on the
// first agent holds a lock.
class CrowdedLinks : public Scenario {
 protected:
  void begin_with(size_t sessions, const sim::Setup& setup = quiet()) {
    begin(setup);
    holder = &open(0);
    ClientProcess& program = world().add_client(0);
    while (crowd.size() < sessions) crowd.push_back(&program.open_caller());
    ASSERT_TRUE(call(*holder, Lock{{Key::of("P", 7)}}).ok());
    run(1s);
  }
  static sim::Setup with_two_agents_each() {
    sim::Setup setup = quiet();
    setup.clients_know_two_agents = true;
    return setup;
  }

  void thin(Process& one, const Shape& shape) {
    for (ServerProcess& server : world().servers()) {
      world().network().shape(one, server, shape);
      world().network().shape(server, one, shape);
    }
  }
  void thin_between_servers(Duration delay) {
    for (ServerProcess& server : world().servers()) thin(server, {10 * kMegabit, delay});
  }
  void go_through_a_follower() {
    cut_both_ways(agent(0), leader());
    ASSERT_TRUE(run_until([&] { return agent(0).counters().relayed == 1; }, 10s));
    run(1s);
  }

  // It doesn't compress.
  std::string noise(size_t bytes) {
    std::string text(bytes, 0);
    std::ranges::generate(text, [&] { return static_cast<char>(random_()); });
    return text;
  }
  void each_starts(const auto& work_of) {
    for (size_t each = 0; each < crowd.size(); ++each)
      pending_.push_back(start(*crowd[each], work_of(static_cast<int>(each))));
  }
  void each_sets(size_t bytes) {
    each_starts([&](int each) { return Set{Key::of("Note", each), noise(bytes)}; });
  }
  void expect_all_done_within(Duration limit) {
    const Time end = now() + limit;
    const auto is_done = [&](const Pending& each) { return await(each, std::max(end - now(), {})).ok(); };
    EXPECT_EQ(std::ranges::count_if(pending_, is_done), pending_.size());
    pending_.clear();
    EXPECT_TRUE(call(*holder, Get{Key::of("P", 7)}).ok());
  }

  // The link is long and fast, and thins between one burst and the next.
  void thin_between_bursts(size_t programs, size_t bytes, uint64_t bits_per_second) {
    while (crowd.size() < programs) crowd.push_back(&open(0));
    thin(agent(0), {1000 * kMegabit, 20ms});
    run(1s);
    for (int burst = 0; burst < 3; ++burst) {
      each_sets(bytes);
      expect_all_done_within(10s);
    }
    thin(agent(0), {bits_per_second, 20ms});
    each_sets(bytes);
  }
  void pass_the_lead_and_take_it_back() {
    for (ServerProcess* next : {&follower(), &leader()}) {
      ServerProcess& old = leader();
      old.post([&old, next] { old.core().transfer_leadership(old.now(), next->id()); });
      ASSERT_TRUE(run_until([&] { return world().leader() == next; }, 5s));
      run(500ms);
    }
  }

  // Forty sessions each get a short name from a chart of 150 KB.
  void expect_names_and_a_write_to_pass_the_charts() {
    Caller& writer = open(1);
    for (int chart = 0; chart < 40; ++chart)
      ASSERT_TRUE(call(writer, Set{Key::of("Chart", chart, "note"), noise(150'000)}).ok());
    run(2s);
    thin(agent(0), {kMegabit, 5ms});
    each_starts([](int each) { return Get{Key::of("Chart", each, "name")}; });
    run(200ms);
    EXPECT_TRUE(await(start(*holder, Increment{Key::of("N")}), 5s).ok());
    expect_all_done_within(1s);
    EXPECT_GT(agent(0).counters().fills, 0);
  }

  Caller* holder = nullptr;
  std::vector<Caller*> crowd;

 private:
  std::vector<Pending> pending_;
  std::mt19937_64 random_{1};
};
INSTANTIATE_TEST_SUITE_P(Seeds, CrowdedLinks, one_seed());

TEST_P(CrowdedLinks, RenewalsPassABurstOfSmallWrites) {
  begin_with(0);
  while (crowd.size() < 250) crowd.push_back(&open(0));
  run(1s);
  thin(agent(0), {kMegabit, 5ms});
  each_sets(8000);
  expect_all_done_within(25s);
  EXPECT_EQ(agent(0).counters().attachments, 1);
}

TEST_P(CrowdedLinks, RenewalsPassSmallWritesOnALinkThatHasJustThinned) {
  begin_with(0);
  thin_between_bursts(250, 8000, kMegabit);
  expect_all_done_within(25s);
}

TEST_P(CrowdedLinks, AProgramLeavesAnAgentWhoseLinkIsTooThinForItsRenewals) {
  begin_with(0, with_two_agents_each());
  thin_between_bursts(250, 1000, kMegabit / 10);
  expect_all_done_within(15s);
}

TEST_P(CrowdedLinks, AFarLinkThatStallsAsTcpRecoversIsNotTakenForDead) {
  begin_with(250);
  thin(agent(0), {kMegabit, 245ms});
  run(3s);
  each_sets(8000);
  for (int loss = 0; loss < 4; ++loss, run(3s)) {
    world().network().cut(agent(0), leader());
    run(1s);
    world().network().mend(agent(0), leader());
  }
  expect_all_done_within(25s);
  EXPECT_EQ(agent(0).counters().silences, 0);
}

TEST_P(CrowdedLinks, ANewAttachmentWaitsForNoCallsOfAnOldOne) {
  begin_with(0);
  while (crowd.size() < 250) crowd.push_back(&open(0));
  run(1s);
  thin(agent(0), {kMegabit, 5ms});
  each_sets(8000);
  run(1s);
  pass_the_lead_and_take_it_back();
  expect_all_done_within(25s);
}

TEST_P(CrowdedLinks, ANewAttachmentWaitsForNoAnswersOfAnOldOne) {
  sim::Setup setup = quiet();
  setup.agent.cache_bytes = 0;
  begin_with(250, setup);
  each_sets(7000);
  expect_all_done_within(5s);
  thin(agent(0), {kMegabit, 5ms});
  each_starts([](int each) { return Get{Key::of("Note", each)}; });
  run(1s);
  pass_the_lead_and_take_it_back();
  expect_all_done_within(20s);
}

TEST_P(CrowdedLinks, RenewalsPassTheWritesThatAFollowerRelays) {
  begin_with(50);
  go_through_a_follower();
  thin_between_servers(5ms);
  const uint64_t attachments = agent(0).counters().attachments;
  each_sets(400'000);
  expect_all_done_within(60s);
  EXPECT_EQ(agent(0).counters().attachments, attachments);
}

TEST_P(CrowdedLinks, AnAgentWaitsForWhatIsLargeOnItsFollowersLink) {
  begin_with(1);
  go_through_a_follower();
  thin_between_servers(50ms);
  const uint64_t attachments = agent(0).counters().attachments;
  const Key one = Key::of("X", 1);
  const Key other = Key::of("X", 2);
  each_starts([&](int) {
    return Atomic{.updates = {Set{one, noise(1'000'000)}, Set{other, noise(1'000'000)}}};
  });
  expect_all_done_within(8s);
  EXPECT_EQ(agent(0).counters().attachments, attachments);
}

TEST_P(CrowdedLinks, AProgramWithTwoAgentsAsksOnlyOnceOnAThinLink) {
  sim::Setup setup = with_two_agents_each();
  setup.agent.cache_bytes = 0;
  begin_with(100, setup);
  each_sets(7000);
  expect_all_done_within(5s);
  for (AgentProcess& each : world().agents()) thin(each, {kMegabit, 5ms});
  each_starts([](int each) { return Get{Key::of("Note", each)}; });
  expect_all_done_within(8s);
  EXPECT_EQ(agent(1).counters().reads_forwarded, 0);
}

TEST_P(CrowdedLinks, AProgramWithTwoAgentsStaysWhileTheLogIsBehind) {
  begin_with(800, with_two_agents_each());
  thin_between_servers(1ms);
  each_sets(7000);
  expect_all_done_within(12s);
  EXPECT_EQ(agent(1).counters().requests, 0);
}

TEST_P(CrowdedLinks, TheCachesRangesLeaveRoomForCalls) {
  begin_with(40);
  expect_names_and_a_write_to_pass_the_charts();
}

TEST_P(CrowdedLinks, TheCachesRangesLeaveRoomForCallsThroughAFollower) {
  begin_with(40);
  go_through_a_follower();
  expect_names_and_a_write_to_pass_the_charts();
}

}  // namespace
}  // namespace larch::sim
