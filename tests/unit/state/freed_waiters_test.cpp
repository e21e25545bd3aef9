#include "driver.h"

namespace larch::state {
namespace {

// A holder has ended, and its locks are still to be removed.
class FreedWaiters : public testing::TestWithParam<bool> {
 protected:
  FreedWaiters() { driver.apply({{kAttachment, RaiseFormat{kFormat5}}}); }

  void hold_many_under_chart() {
    Lock many;
    for (int64_t child = 0; child < 20; ++child) many.names.push_back(chart.child(child));
    driver.call(holder, many);
  }
  void end_holder() {
    if (GetParam()) {
      driver.call(holder, CloseSession{});
    } else {
      driver.pass(kSessionLease, {earlier, waiter, newcomer});
    }
    ASSERT_GT(driver.outcome().counts.freed_locks, 0U);
  }

  const Key chart = Key::of("PAT", 7);
  Driver driver{{.freeing_per_entry = 2, .freeing_per_call = 2}};
  Client holder = driver.open();
  Client earlier = driver.open();
  Client waiter = driver.open();
  Client newcomer = driver.open();
};
INSTANTIATE_TEST_SUITE_P(ByCloseOrExpiry, FreedWaiters, testing::Bool());

TEST_P(FreedWaiters, NoCallOnADescendantPassesAnHeir) {
  driver.call(holder, Lock{{Key::of("A"), Key::of("B"), Key::of("C"), chart}});
  ASSERT_FALSE(driver.send(earlier, exclusive(Key::of("A"))));
  ASSERT_FALSE(driver.send(waiter, exclusive(chart)));
  driver.begin_term();
  end_holder();
  EXPECT_EQ(driver.status(newcomer, within(0ms, exclusive(chart.child("ORD")))), Status::lock_timeout);
  EXPECT_TRUE(driver.receive(waiter).value_or(Result{Status::retry}).ok());
}

TEST_P(FreedWaiters, AWaiterAboveThemIsGrantedAtOnceAndNoLaterOnePassesIt) {
  hold_many_under_chart();
  ASSERT_FALSE(driver.send(waiter, exclusive(chart)));
  ASSERT_FALSE(driver.send(newcomer, exclusive(chart.child(10))));
  end_holder();
  const Result grant = driver.receive(waiter).value_or(Result{Status::retry});
  EXPECT_TRUE(grant.ok());
  EXPECT_EQ(grant.flag, !GetParam());
  driver.pass(5s, {waiter, newcomer});
  EXPECT_FALSE(driver.receive(newcomer));
}

TEST_P(FreedWaiters, SoIsANewCallAboveThemWithAnyTimeout) {
  hold_many_under_chart();
  end_holder();
  const Result grant = driver.call(newcomer, within(0ms, exclusive(chart)));
  EXPECT_TRUE(grant.ok());
  EXPECT_EQ(grant.flag, !GetParam());
}

TEST_P(FreedWaiters, TheirRemovalBringsBackNoWarningThatHasBeenGiven) {
  hold_many_under_chart();
  end_holder();
  ASSERT_EQ(driver.status(newcomer, within(0ms, exclusive(chart))), Status::ok);
  driver.call(newcomer, UnlockAll{});
  driver.restart();
  driver.pass(5s, {newcomer});
  ASSERT_EQ(driver.outcome().counts.freed_locks, 0U);
  EXPECT_FALSE(driver.call(newcomer, exclusive(chart)).flag);
}

TEST_P(FreedWaiters, AZeroTimeoutIsRefusedAtOnceBehindSuchAWaiter) {
  hold_many_under_chart();
  ASSERT_FALSE(driver.send(waiter, exclusive(chart)));
  end_holder();
  EXPECT_EQ(driver.status(newcomer, within(0ms, exclusive(chart.child(99)))), Status::lock_timeout);
  EXPECT_GT(driver.outcome().counts.freed_locks, 0U);
}

TEST_P(FreedWaiters, AndGrantedAtOnceIfALiveHolderIsInTheWaitersWayToo) {
  hold_many_under_chart();
  driver.call(earlier, exclusive(chart.child(50)));
  ASSERT_FALSE(driver.send(waiter, exclusive(chart)));
  end_holder();
  EXPECT_EQ(driver.status(newcomer, within(0ms, exclusive(chart.child(99)))), Status::ok);
  EXPECT_GT(driver.outcome().counts.freed_locks, 0U);
}

TEST_P(FreedWaiters, OrAnEarlierWaiter) {
  hold_many_under_chart();
  ASSERT_FALSE(driver.send(earlier, Lock{{chart.child(0), chart.child(19)}}));
  ASSERT_FALSE(driver.send(waiter, exclusive(chart)));
  end_holder();
  EXPECT_EQ(driver.status(newcomer, within(0ms, exclusive(chart.child(99)))), Status::ok);
  EXPECT_GT(driver.outcome().counts.freed_locks, 0U);
}

TEST(FreedInFormat4, TheyAreOutOfTheWayOnceTheFormatIsRaised) {
  Driver driver{{.freeing_per_entry = 1}};
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  Client holder = driver.open();
  Client waiter = driver.open();
  driver.call(holder, Lock{{Key::of("H", 1), Key::of("H", 2), Key::of("H", 3)}});
  ASSERT_FALSE(driver.send(waiter, exclusive(Key::of("H"))));
  driver.pass(kSessionLease, {waiter});
  ASSERT_FALSE(driver.receive(waiter));
  driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
  EXPECT_TRUE(driver.receive(waiter).value().flag);
}

}  // namespace
}  // namespace larch::state
