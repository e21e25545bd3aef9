#include "unit/state/driver.h"

namespace larch::state {
namespace {

class Batches : public testing::Test {
 protected:
  Batches() {
    EXPECT_TRUE(driver_.call(holder_, exclusive(chart_)).ok());
    EXPECT_FALSE(driver_.send(waiter_, exclusive(chart_.child(1))));
  }

  const Key chart_ = Key::of("PAT", 7);
  const Unlock unlock_{{chart_}};
  Driver driver_;
  Client holder_ = driver_.open();
  Client waiter_ = driver_.open();
};

TEST_F(Batches, WritesAndTheirUnlockTakeOneEntry) {
  const Batch save{.updates = {Kill{chart_}, Set{chart_.child(1), "a"}}, .unlocks = {unlock_}};
  EXPECT_TRUE(driver_.call(holder_, save).ok());
  EXPECT_EQ(driver_.get(chart_.child(1)), "a");
  EXPECT_FALSE(driver_.receive(waiter_).value().flag);
}

TEST_F(Batches, OneThatFailsLeavesNoTraceEndsItsSessionAndWarnsTheNextHolder) {
  const Batch failing{.updates = {Set{chart_, "a"}, SetExtract{chart_, "x", 1 << 21, 1 << 21}},
                      .unlocks = {unlock_}};
  const Outcome& outcome = driver_.apply({{kAttachment, holder_.request(failing)},
                                          {kAttachment, holder_.request(Update(Set{chart_, "later"}), 2)}});
  EXPECT_EQ(std::get<wire::Reply>(outcome.outgoing.back().message).result.status, Status::expired);
  EXPECT_EQ(driver_.get(chart_), std::nullopt);
  EXPECT_TRUE(driver_.receive(waiter_).value().flag);

  driver_.restart();
  EXPECT_EQ(driver_.ask<wire::Reply>(holder_.request(failing)).result.status, Status::limit);
}

TEST_F(Batches, AChildOutlivesItsCoverThoughAnotherSessionWaitsForIt) {
  const Lock child = exclusive(chart_.child(1));
  EXPECT_TRUE(driver_.call(holder_, Batch{.locks = {child}, .unlocks = {unlock_}}).ok());
  EXPECT_FALSE(driver_.receive(waiter_));
  Client sibling = driver_.open();
  EXPECT_TRUE(driver_.call(sibling, exclusive(chart_.child(2))).ok());
  EXPECT_TRUE(driver_.call(holder_, undo(child)).ok());
  EXPECT_TRUE(driver_.receive(waiter_).value().ok());
}

TEST(CoveredLocks, OneOutlivesItsCoverThoughTheTableIsFull) {
  Driver driver({.max_locks = 8});
  Client holder = driver.open();
  for (int name = 0; name < 8; ++name) ASSERT_TRUE(driver.call(holder, exclusive(Key::of("A", name))).ok());
  const Lock child = exclusive(Key::of("A", 0, 1));
  ASSERT_EQ(driver.status(holder, child), Status::limit);
  EXPECT_TRUE(driver.call(holder, Batch{.locks = {child}, .unlocks = {{{Key::of("A", 0)}}}}).ok());
}

TEST_F(Batches, ALockWithoutItsCoverIsDenied) {
  driver_.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
  const Lock stranger = exclusive(Key::of("PAT", 8, 1));
  const Unlock outer{{Key::of("PAT", 8)}};
  EXPECT_EQ(driver_.status(holder_, Commit{.locks = {stranger, outer}, .covered_locks = {stranger.names}}),
            Status::denied);
  EXPECT_EQ(driver_.status(holder_, Batch{.locks = {stranger}, .unlocks = {outer}}), Status::denied);
}

TEST_F(Batches, OneNeverWaitsForALock) {
  Client other = driver_.open();
  EXPECT_EQ(driver_.status(other, Batch{.locks = {exclusive(chart_)}}), Status::lock_timeout);
  EXPECT_EQ(driver_.status(holder_, Batch{{Increment{chart_}}}), Status::invalid);
  EXPECT_EQ(driver_.outcome().counts.sessions, 1);
}

}  // namespace
}  // namespace larch::state
