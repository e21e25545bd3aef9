#include "driver.h"
#include "support/known_issue.h"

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
  Status persist(Client& client, const Command& command) {
    for (;; driver.pass(10ms)) {
      if (const Status status = driver.status(client, command); status != Status::retry) return status;
    }
  }

  const Key chart = Key::of("PAT", 7);
  Driver driver{{.freeing_per_entry = 2}};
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
  ASSERT_FALSE(driver.receive(waiter));
  EXPECT_EQ(persist(newcomer, within(0ms, exclusive(chart.child("ORD")))), Status::lock_timeout);
  EXPECT_TRUE(driver.receive(waiter).value_or(Result{Status::retry}).ok());
}

TEST_P(FreedWaiters, NorAWaiterThatOnlyFreedLocksHoldUp) {
  hold_many_under_chart();
  ASSERT_FALSE(driver.send(waiter, exclusive(chart)));
  end_holder();
  EXPECT_EQ(persist(newcomer, within(0ms, shared(chart.child(19)))), Status::lock_timeout);
  EXPECT_EQ(driver.status(newcomer, shared(chart.child(19))), Status::retry);
  for (int step = 0; step < 100 && driver.outcome().counts.freed_locks > 0; ++step) {
    EXPECT_EQ(driver.status(newcomer, within(0ms, shared(chart.child(19)))), Status::lock_timeout);
    driver.pass(10ms);
  }
  EXPECT_TRUE(driver.receive(waiter).value_or(Result{Status::retry}).ok());
}

TEST_P(FreedWaiters, NorDoesALaterWaiterOnADescendant) {
  hold_many_under_chart();
  ASSERT_FALSE(driver.send(waiter, exclusive(chart)));
  ASSERT_FALSE(driver.send(newcomer, exclusive(chart.child(10))));
  end_holder();
  driver.pass(5s, {waiter, newcomer});
  ASSERT_EQ(driver.outcome().counts.freed_locks, 0U);
  ASSERT_EQ(driver.outcome().counts.waits, 1U);
  EXPECT_KNOWN_ISSUE(driver.receive(waiter).has_value(), "the descendant's turn comes with an earlier step");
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

}  // namespace
}  // namespace larch::state
