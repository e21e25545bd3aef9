#include "sim/scenarios/run_story.h"

// Processes that share one agent's copy, and its requests for news.
namespace larch::sim {
namespace {

class SharedNews : public RunStory {
 protected:
  void begin_with_news_from(uint32_t followers_percent) {
    sim::Setup setup = quiet();
    setup.server.forced_news_percent = followers_percent;
    begin_with(setup);
    job = &job_at(0);
    neighbour = &job_at(0);
    clerk = &open(1);
    ASSERT_TRUE(call(*clerk, Set{name, "old"}).ok());
    for (int turn = 0; turn < 4; ++turn, run(500ms)) finish(turn % 2 == 0 ? *job : *neighbour, view);
    ASSERT_EQ(agent(0).counters().following, 1);
  }

  const Key name = Key::of("PAT", 7, "name");
  const Mumps::Program view = [this](Mumps& m) { m.print(seen = m.get(name)); };
  Mumps* job = nullptr;
  Mumps* neighbour = nullptr;
  Caller* clerk = nullptr;
  std::string seen;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SharedNews, some_seeds());

TEST_P(SharedNews, ANeighboursEarlierRequestIsNotFresh) {
  begin_with_news_from(0);
  world().network().shape(leader(), agent(0), {.delay = 40ms});
  const Pending earlier = launch(*neighbour, [this](Mumps& m) { m.get(name); });
  run(5ms);
  ASSERT_TRUE(call(*clerk, Set{name, "new"}).ok());
  finish(*job, view);
  EXPECT_EQ(seen, "new") << "an earlier request passed for fresh";
  await(earlier);
}

TEST_P(SharedNews, AFollowerThatLagsAnswersNoMissFromThePast) {
  begin_with_news_from(100);
  for (const size_t which : {0, 1}) world().network().shape(leader(), follower(which), {.delay = 30ms});
  for (int64_t record = 1; record <= 4; ++record, run(200ms)) {
    const Key cold = Key::of("LAB", record);
    ASSERT_TRUE(call(*clerk, Set{cold, "new"}).ok());
    finish(*job, [&](Mumps& m) {
      m.transaction(Mumps::Restarts::never, [&] {
        seen = m.ask(Get{cold}).value.value_or("");
        return false;
      });
    });
    EXPECT_EQ(seen, "new") << "a miss was answered from the past";
  }
}

TEST_P(SharedNews, TheCopyOutlastsItsLeader) {
  begin_with_news_from(0);
  const uint64_t fetched = agent(0).counters().reads_forwarded;
  leader().kill();
  ASSERT_TRUE(call(*clerk, Set{name, "new"}).ok());
  run(100ms);
  finish(*job, view);
  EXPECT_EQ(seen, "new");
  EXPECT_EQ(agent(0).counters().reads_forwarded, fetched);
}

}  // namespace
}  // namespace larch::sim
