#include "sim/scenarios/run_story.h"

namespace larch::sim {
namespace {

using server::Counters;

// An M program views a chart again and again, while a clerk on another machine changes it.
class Sources : public RunStory {
 protected:
  void begin_at(uint32_t percent_away, ServerId beside = {}) {
    sim::Setup setup = quiet();
    setup.lay_out("vvvr");
    setup.server.forced_news_percent = percent_away;
    if (beside) setup.put_agents_beside(beside);
    begin_with(setup);
    job = &job_at(0);
    clerk = &open(1);
    work(2s);
    ASSERT_GT(tally("reads that took no lease"), 0);
  }
  struct Longest {
    Duration view{};
    Duration write{};
  };
  Longest work(Duration span, bool writes = true) {
    Longest longest;
    for (const Time end = now() + span; now() < end && !failed(); run(200ms)) {
      Time began = now();
      if (writes) sum = call(*clerk, Increment{doses}).value.value_or("");
      longest.write = std::max(longest.write, now() - std::exchange(began, now()));
      std::string seen;
      finish(*job, [&](Mumps& m) { m.print(seen = m.get(doses)); });
      longest.view = std::max(longest.view, now() - began);
      EXPECT_EQ(seen, sum);
    }
    return longest;
  }
  ServerProcess& source() {
    const auto has_it = [](ServerProcess& each) {
      return each.running() && each.core().publisher().subscribers() > 0;
    };
    return *std::ranges::find_if(world().servers(), has_it);
  }

  const Key doses = Key::of("PAT", 7, "doses");
  Mumps* job = nullptr;
  Caller* clerk = nullptr;
  std::string sum;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Sources, some_seeds());

TEST_P(Sources, TheLeaderServesWhileItHasRoom) {
  begin_at(0);
  EXPECT_EQ(&source(), &leader());
}

TEST_P(Sources, AReplicaOnTheAgentsMachineComesFirst) {
  begin_at(0, {4});
  EXPECT_EQ(source().id(), ServerId{4});
  const uint64_t reads = leader().core().counters().reads;
  finish(*job, [](Mumps& m) { m.print(m.get(Key::of("PAT", 8, "doses"))); });
  EXPECT_EQ(leader().core().counters().reads, reads);
}

TEST_P(Sources, OneThatIsKilledStallsNoViewFor30ms) {
  begin_at(100);
  ASSERT_NE(&source(), &leader());
  source().kill();
  EXPECT_LT(work(1s).view, 30ms);
}

TEST_P(Sources, OneThatFreezesStallsNoViewFor150msAndNoWrite) {
  begin_at(0, {4});
  source().pause();
  const Longest longest = work(5s);
  EXPECT_LT(longest.view, 150ms);
  EXPECT_LT(longest.write, 15ms);
}

// The agent fetches a chart when it is locked, and the read waits behind that fetch.
TEST_P(Sources, NorAnEditOfAnUncachedChart) {
  begin_at(0, {4});
  const auto chart = [](int64_t number) { return Key::of("DPT", number); };
  for (int64_t number = 1; number <= 200; ++number)
    ASSERT_TRUE(call(*clerk, Set{chart(number).child(0), std::string(1000, 'x')}).ok());
  const auto edit = [&](int64_t number) {
    return await(launch(*job,
                        [&](Mumps& m) {
                          m.lock({chart(number)}, 3s);
                          m.set(chart(number).child(1), m.get(chart(number).child(0)).substr(0, 8));
                          m.unlock({chart(number)});
                        }),
                 200ms);
  };
  for (int64_t number = 7; number < 100; number += 8, run(150ms)) ASSERT_TRUE(edit(number).ok());
  run(200ms);
  source().pause();
  EXPECT_TRUE(edit(170).ok());
}

TEST_P(Sources, NorDoesOneThatIsCutOffFromTheOthers) {
  begin_at(0, {4});
  cut_from_servers(source());
  const Longest longest = work(5s);
  EXPECT_LT(longest.view, 150ms);
  EXPECT_LT(longest.write, 15ms);
}

TEST_P(Sources, NorOneWhoseStoreStandsStill) {
  begin_at(0, {4});
  source().stall_store(5s);
  EXPECT_LT(work(5s).view, 150ms);
}

TEST_P(Sources, AHandoverStallsNoViewFor60msAndCostsNoRange) {
  begin_at(0);
  const Term term = leader().raft().term();
  const uint64_t fills = total(&Counters::fills);
  leader().core().transfer_leadership(leader().now());
  leader().request_poll();
  run(timeline().random().between(0ms, 20ms));
  EXPECT_LT(work(1s, false).view, 60ms);
  EXPECT_GT(leader().raft().term(), term);
  EXPECT_GT(leader().core().counters().ranges_resumed, 0);
  EXPECT_EQ(total(&Counters::fills), fills);
}

TEST_P(Sources, NorDoesTheLeadersDeathCostOne) {
  begin_at(0);
  leader().cut_power();
  const uint64_t fills = total(&Counters::fills);
  EXPECT_LT(work(2s, false).view, 1s);
  EXPECT_EQ(total(&Counters::fills), fills);
}

}  // namespace
}  // namespace larch::sim
