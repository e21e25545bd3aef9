#include "sim/scenarios/scenario.h"

// Writes into a large merge that is still being copied.
namespace larch::sim {
namespace {

constexpr int64_t kCharts = 300;

class RunningMerge : public Scenario {
 protected:
  void SetUp() override {
    sim::Setup setup = quiet();
    setup.state.small_merge.nodes = 4;
    setup.state.merge_step.nodes = 1;
    setup.server.merge_pause = 20ms;
    begin(setup);
    clerk = &open(0);
    clinician = &open(1);
    Atomic charts;
    for (int64_t chart = 0; chart < kCharts; ++chart)
      charts.updates.emplace_back(Set{Key::of("PAT", chart), "1"});
    ASSERT_TRUE(call(*clerk, charts).ok());
    run(1s);
  }
  void merge() { ASSERT_TRUE(call(*clerk, Merge{Key::of("COPY"), Key::of("PAT")}).ok()); }
  Duration time_of_save(const Key& chart) {
    const Time began = now();
    EXPECT_TRUE(call(*clinician, Lock{{chart}}).ok());
    EXPECT_TRUE(call(*clinician, Update(Increment{chart})).ok());
    EXPECT_TRUE(call(*clinician, Update(Set{chart.child("order"), "aspirin"})).ok());
    EXPECT_TRUE(call(*clinician, Update(Kill{chart.child("note")})).ok());
    EXPECT_TRUE(call(*clinician, Unlock{{chart}}).ok());
    return now() - began;
  }
  Duration time_of_saves(std::string_view global, int64_t first) {
    Duration all{};
    for (int64_t chart = first; chart < first + 20; ++chart) all += time_of_save(Key::of(global, chart));
    return all;
  }

  Caller* clerk = nullptr;
  Caller* clinician = nullptr;
};

TEST_P(RunningMerge, ASaveInItsSourceOrItsCopyIsAboutAsQuickAsAnyOther) {
  const Duration usual = time_of_saves("PAT", 0);
  merge();
  EXPECT_LT(time_of_saves("PAT", 200), usual * 3 / 2);
  EXPECT_LT(time_of_saves("COPY", 250), usual * 3 / 2);
  EXPECT_EQ(call(*clerk, Get{Key::of("COPY", 200)}).value, "1");
  EXPECT_EQ(call(*clerk, Get{Key::of("COPY", 250)}).value, "2");
}

TEST_P(RunningMerge, ANewLeaderKnowsWhatWasWrittenIntoIt) {
  merge();
  time_of_save(Key::of("PAT", 298));
  ASSERT_TRUE(call(*clinician, Update(Kill{Key::of("COPY", 299)})).ok());
  leader().kill();
  ASSERT_TRUE(await(start(*clerk, Update(Kill{Key::of("PAT")})), 10s).ok());
  EXPECT_EQ(call(*clerk, Data{Key::of("COPY", 298)}).number, 1);
  EXPECT_EQ(call(*clerk, Data{Key::of("COPY", 299)}).number, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RunningMerge, some_seeds());

}  // namespace
}  // namespace larch::sim
