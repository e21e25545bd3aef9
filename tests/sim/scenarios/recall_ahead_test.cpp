#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// A viewer's agent caches the charts that an editor, on the other agent, locks.
class RecallAhead : public Scenario {
 protected:
  void SetUp() override {
    begin();
    editor = &open(0);
    viewer = &open(1);
  }
  static Key chart(int number) { return Key::of("CHART", number); }
  void view(int number) {
    for (int field = 0; field < 8; ++field) ASSERT_TRUE(call(*viewer, Get{chart(number).child(field)}).ok());
  }
  void view_and_lock(int number, LockMode mode = LockMode::exclusive) {
    view(number);
    ASSERT_TRUE(call(*editor, Lock{{chart(number)}, mode}).ok());
    run(100ms);
  }
  void save(int number) {
    ASSERT_TRUE(call(*editor, Update(Set{chart(number).child(1), "saved"})).ok());
    ASSERT_TRUE(call(*editor, UnlockAll{}).ok());
  }
  const server::Counters& counters() { return leader().core().counters(); }

  Caller* editor = nullptr;
  Caller* viewer = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RecallAhead, some_seeds());

TEST_P(RecallAhead, ASaveWaitsForNoCacheThatHadItsChartWhenItWasLocked) {
  view_and_lock(1);
  save(1);
  EXPECT_EQ(counters().recalls_ahead, 0);
  view_and_lock(2);
  EXPECT_EQ(counters().recalls_ahead, 1);
  agent(1).pause();
  EXPECT_TRUE(await(start(*editor, Update(Set{chart(2).child(1), "saved"})), 50ms).ok());
  agent(1).resume();
  EXPECT_EQ(call(*viewer, Get{chart(2).child(1)}).value, "saved");
}

TEST_P(RecallAhead, ASaveStillWaitsForARecallThatIsNotOver) {
  view_and_lock(1);
  save(1);
  view(2);
  world().network().cut(leader(), agent(1));
  ASSERT_TRUE(call(*editor, Lock{{chart(2)}}).ok());
  ASSERT_EQ(counters().recalls_ahead, 1);
  save(2);
  EXPECT_EQ(call(*viewer, Get{chart(2).child(1)}).value, "saved");
}

TEST_P(RecallAhead, AChartThatIsViewedWhileLockedIsRecalledAgain) {
  view_and_lock(1);
  save(1);
  view_and_lock(2);
  view(2);
  save(2);
  EXPECT_EQ(call(*viewer, Get{chart(2).child(1)}).value, "saved");
}

TEST_P(RecallAhead, APipelinesRecallsAllStartAsItArrives) {
  const std::vector<Key> records{Key::of("P", 1), Key::of("Q", 1), Key::of("R", 1)};
  for (const Key& record : records) {
    for (int field = 0; field < 8; ++field) ASSERT_TRUE(call(*viewer, Get{record.child(field)}).ok());
  }
  agent(1).pause();
  const uint64_t before = counters().recalls;
  Pending last;
  for (const Key& record : records) last = start(*editor, Update(Set{record.child(1), "saved"}));
  run(20ms);
  EXPECT_EQ(counters().recalls - before, records.size());
  agent(1).resume();
  ASSERT_TRUE(await(last).ok());
  EXPECT_EQ(call(*viewer, Get{records.back().child(1)}).value, "saved");
}

TEST_P(RecallAhead, LocksThatOnlyGuardReadsSoonRecallNothing) {
  view_and_lock(1);
  save(1);
  view_and_lock(2, LockMode::shared);
  ASSERT_TRUE(call(*editor, Lock{{Key::of("CHART")}}).ok());
  EXPECT_EQ(counters().recalls_ahead, 0);
  ASSERT_TRUE(call(*editor, Unlock{{Key::of("CHART")}}).ok());  // Or it would cover the rest.
  for (int number = 3; number < 20; ++number) view_and_lock(number);
  EXPECT_EQ(counters().recalls_ahead, 2);
}

}  // namespace
}  // namespace larch::sim
