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

TEST_P(LaggingStore, OnlyLargeMergesWaitForAFeedThatLags) {
  sim::Setup setup = quiet();
  setup.state.small_merge.nodes = 2;
  begin(setup);
  Caller& clinician = open(0);
  for (int64_t node = 0; node < 5; ++node)
    ASSERT_TRUE(call(clinician, Update(Set{Key::of("INDEX", node), ""})).ok());
  leader().set_feed_lag(server::FeedLag::holds_bulk_work);
  run(100ms);
  const Pending large = start(open(1), Merge{.destination = Key::of("WORK"), .source = Key::of("INDEX")});
  EXPECT_LT(keep_writing(clinician, 1500ms), 50ms);
  EXPECT_TRUE(call(clinician, Merge{.destination = Key::of("COPY"), .source = Key::of("INDEX", 1)}).ok());
  EXPECT_FALSE(large->has_value());
  leader().set_feed_lag(server::FeedLag::none);
  EXPECT_TRUE(await(large).ok());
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
