#include "sim/scenarios/run_story.h"

namespace larch::sim {
namespace {

using server::Counters;

// A subscriber that checks all that it is told stays with one follower.
class News : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.has_subscriber = true;
    setup.raft.retained_bytes = setup.raft.memory_bytes = setup.raft.held_bytes = 0;
    setup.server.flush_after_entries = setup.server.batches_per_durable_check = 1;
    begin(setup);
    clerk = &open(0);
    write("old");
    home = &follower();
    world().subscriber().stay_with(home->id());
    run(3s);
    ASSERT_GT(home->core().publisher().ranges(), 0);
  }
  void write(const std::string& value) { ASSERT_TRUE(call(*clerk, Set{Key::of("B", 1), value}).ok()); }
  void take_away_its_rights() {
    const std::string rights = "read ^D";
    const auto on_done = [this, rights] {
      world().history().rights().on_yes(world().subscriber().name(), rights);
    };
    world().admin().give(
        {.verb = "rights_set", .subject = world().agents().size(), .on_done = on_done, .rights = rights});
    ASSERT_TRUE(run_until([&] { return world().admin().idle(); }, 5s));
  }

  Caller* clerk = nullptr;
  ServerProcess* home = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, News, some_seeds());

TEST_P(News, AServerThatIsRebuiltEndsItsSubscriptions) {
  cut_from_servers(*home);
  write("new");
  keep_writing(*clerk, 3s);
  const uint64_t before = home->core().counters().subscriptions;
  world().network().mend_all();
  EXPECT_TRUE(run_until([&] { return home->core().counters().subscriptions > before; }, 20s));
}

TEST_P(News, RangesOfAnotherHistoryAreNotResumed) {
  const uint64_t before = tally("subscriptions that began empty");
  world().subscriber().come_from_another_history();
  run(1s);
  EXPECT_EQ(tally("subscriptions that began empty"), before + 1);
}

TEST_P(News, NorAreThoseThatItMayNoLongerRead) {
  world().subscriber().pause();
  take_away_its_rights();
  const uint64_t before = tally("ranges dropped by news");
  world().subscriber().resume();
  run(1s);
  EXPECT_GT(tally("ranges dropped by news"), before);
}

TEST_P(News, AFollowerThatIsCutOffServesNoOldRights) {
  world().subscriber().set_wants_fresh(false);
  run(500ms);
  cut_from_servers(*home);
  take_away_its_rights();
  const uint64_t before = tally("unleased reads");
  run(2s);
  EXPECT_EQ(tally("unleased reads"), before);
  world().subscriber().set_wants_fresh(true);
}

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
