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

TEST_P(RunningMerge, AKillOfItsSourceGoesThroughWhileTheDisksAreNearlyFull) {
  merge();
  for (ServerProcess& server : world().servers()) server.set_short_of_space(true);
  run(500ms);
  EXPECT_TRUE(await(start(*clerk, Update(Kill{Key::of("PAT")})), 200ms).ok());
  EXPECT_EQ(call(*clinician, Data{Key::of("PAT")}).number, 0);
  EXPECT_EQ(call(*clinician, Get{Key::of("COPY", kCharts - 1)}).value, "1");
  for (ServerProcess& server : world().servers()) server.set_short_of_space(false);
}

TEST_P(RunningMerge, OnlyItsOwnSessionWaitsWhileARequestIsScouted) {
  const Duration usual = time_of_saves("PAT", 0);
  for (const Command& command :
       {Command(Atomic{{{Key::of("PAT"), larch::Test::exists}}}),
        Command(Merge{Key::of("COPY"), Key::of("PAT")}), Command(Update(Kill{Key::of("PAT", 299)}))}) {
    leader().stall_scouts(2s);
    const Pending scouted = start(*clerk, command);
    const Pending later = start(*clerk, Update(Increment{Key::of("DONE")}));
    EXPECT_LT(time_of_saves("OTHER", 0), usual * 3 / 2);
    EXPECT_FALSE(*scouted || *later);
    EXPECT_TRUE(await(scouted).ok() && await(later).ok());
  }
}

TEST_P(RunningMerge, ItsStepsNeverOvertakeTheirScout) {
  merge();
  leader().stall_scouts(3s);
  run(3s);
  // With 24 nodes in a stretch, they have copied no more than the few that had been scouted.
  const auto is_copied = [&](int64_t chart) {
    return leader().folder().store.get(Key::of("COPY", chart).bytes).has_value();
  };
  EXPECT_FALSE(is_copied(80));
  EXPECT_TRUE(run_until([&] { return is_copied(kCharts - 1); }, 20s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RunningMerge, some_seeds());

}  // namespace
}  // namespace larch::sim
