#include "sim/scenarios/scenario.h"

// Followers whose logs keep up, but whose stores don't.
namespace larch::sim {
namespace {

using LaggingStore = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, LaggingStore, some_seeds());

TEST_P(LaggingStore, LargeWritesTrickleWhileEveryFollowerHasOne) {
  begin(quiet());
  Caller& loader = open(0);
  Caller& clinician = open(1);
  const auto time_of_load = [&] {
    const Time began = now();
    for (int64_t node = 0; node < 10; ++node)
      EXPECT_TRUE(call(loader, Update(Set{Key::of("BULK", node), std::string(200'000, 'x')})).ok());
    return now() - began;
  };
  follower(0).stall_store(10s);
  run(1500ms);
  EXPECT_LT(time_of_load(), 500ms);
  follower(1).stall_store(5s);
  EXPECT_LT(keep_writing(clinician, 1500ms), 50ms);
  EXPECT_GT(time_of_load(), 1500ms);
  run(3s);
  EXPECT_LT(time_of_load(), 500ms);
}

TEST_P(LaggingStore, OnlyHugeMergesWaitForAFeedThatLags) {
  sim::Setup setup = quiet();
  setup.state.small_merge.nodes = 2;
  setup.state.merge_step.nodes = 1;
  begin(setup);
  Caller& reporter = open(0);
  Caller& clinician = open(1);
  Atomic index;
  for (int64_t node = 0; node < 400; ++node)
    index.updates.emplace_back(Set{Key::of("INDEX", node % 8, node), ""});
  ASSERT_TRUE(call(reporter, index).ok());
  leader().set_feed_lag({.merges_applied = 1});
  const Merge huge{.destination = Key::of("WORK"), .source = Key::of("INDEX")};
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(call(reporter, huge).ok());
    ASSERT_TRUE(call(reporter, Update(Kill{huge.destination})).ok());
  }
  const Pending fifth = start(reporter, huge);
  EXPECT_LT(keep_writing(clinician, 1500ms), 50ms);
  EXPECT_TRUE(call(clinician, Merge{.destination = Key::of("COPY"), .source = Key::of("INDEX", 1)}).ok());
  EXPECT_FALSE(fifth->has_value());
  leader().set_feed_lag({.merges_applied = 1, .merges_listed = 1});
  EXPECT_TRUE(await(fifth).ok());
}

TEST_P(LaggingStore, WritesSlowDownWhileTheFeedIsShortOfRoom) {
  begin(quiet());
  Caller& writer = open(0);
  const auto time_of_notes = [&] {
    const Time began = now();
    for (int64_t node = 0; node < 50; ++node)
      EXPECT_TRUE(call(writer, Update(Set{Key::of("NOTE", node), std::string(6000, 'x')})).ok());
    return now() - began;
  };
  leader().set_feed_lag({.room = 2 << 20});
  run(100ms);
  EXPECT_GT(time_of_notes(), 2s);
  EXPECT_LT(keep_writing(open(1), 1500ms), 200ms);
  leader().set_feed_lag({});
  EXPECT_LT(time_of_notes(), 1s);
}

TEST_P(LaggingStore, ANewLeaderThatHasOneGivesWay) {
  begin(quiet());
  ServerProcess& lagging = follower(0);
  lagging.stall_store(6s);
  run(200ms);
  leader().post([&] { leader().core().transfer_leadership(leader().now(), lagging.id()); });
  ASSERT_TRUE(run_until([&] { return lagging.leads(); }, 2s));
  EXPECT_TRUE(run_until([&] { return !lagging.leads(); }, 1200ms));
  EXPECT_TRUE(call(open(0), Update(Set{Key::of("A"), ""})).ok());
}

}  // namespace
}  // namespace larch::sim
