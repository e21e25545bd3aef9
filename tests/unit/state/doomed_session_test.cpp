#include "driver.h"
#include "state/lost_numbers.h"

namespace larch::state {
namespace {

// A holder whose batch has failed.
class DoomedSession : public testing::Test {
 protected:
  DoomedSession() {
    driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}});
    driver.call(holder, exclusive(chart));
    EXPECT_FALSE(driver.send(waiter, exclusive(chart)));
    const Batch failing{.updates = {SetExtract{chart, "x", 1 << 21, 1 << 21}}, .unlocks = {{{chart}}}};
    EXPECT_EQ(driver.status(holder, failing), Status::limit);
    EXPECT_EQ(driver.outcome().doomed, std::vector{holder.id()});
  }
  Status status_of(const wire::Request& request) { return driver.ask<wire::Reply>(request).result.status; }

  const Key chart = Key::of("PAT", 7);
  Driver driver;
  Client holder = driver.open();
  Client waiter = driver.open();
};

TEST_F(DoomedSession, IsRefusedAtOnceEvenAfterARestartOrAnOperatorsOrder) {
  driver.apply({{kAttachment, EndSession{holder.id()}}});
  driver.restart();
  for (const Command& command :
       std::vector<Command>{Set{chart, "later"}, UnlockAll{}, exclusive(Key::of("B"))}) {
    EXPECT_EQ(driver.machine().preview(holder.request(command)), std::nullopt);
    EXPECT_EQ(status_of(holder.request(command)), Status::expired);
  }
  EXPECT_EQ(driver.ask<wire::Pong>(wire::Ping{{}, {1}, {holder.credentials}}).ended,
            std::vector{holder.id()});
  const uint64_t secret = holder.credentials.secret;
  EXPECT_EQ(driver.ask<wire::Opened>(wire::Open{{}, secret, secret, {}}).status, Status::expired);
  EXPECT_EQ(driver.machine().open_sessions().size(), 1U);
  EXPECT_EQ(driver.outcome().counts.waits, 1U);
}

TEST_F(DoomedSession, KeepsItsLocksUntilItsLeaseEndsWhichNoPingPutsOff) {
  driver.pass(kSessionLease - kMaxTick, {holder, waiter});
  EXPECT_FALSE(driver.receive(waiter));
  driver.pass(kMaxTick);
  EXPECT_TRUE(driver.receive(waiter).value().flag);
}

TEST_F(DoomedSession, ACloseBehindRefusedRequestsFreesItsLocksWithAWarning) {
  EXPECT_EQ(status_of(holder.request(CloseSession{}, 5)), Status::expired);
  EXPECT_TRUE(driver.receive(waiter).value().flag);
}

TEST_F(DoomedSession, HasNoHeirSinceItsUnlockWillBeRefused) {
  Client other = driver.open();
  ASSERT_FALSE(driver.send(other, exclusive(chart)));
  ASSERT_FALSE(driver.outcome().successions.empty());
  for (const Succession& succession : driver.outcome().successions) EXPECT_TRUE(succession.heirs.empty());
}

TEST(ForcedElection, EndsEveryWaitWithNoGrant) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
  Client holder = driver.open();
  Client waiter = driver.open();
  driver.call(holder, exclusive(Key::of("PAT", 7)));
  ASSERT_FALSE(driver.send(waiter, exclusive(Key::of("PAT", 7))));
  driver.apply_entry(
      {.starts_term = true, .forced_at = std::chrono::sys_days(std::chrono::year(2026) / 1 / 1)});
  driver.apply({{kAttachment, holder.request(CloseSession{})}});
  EXPECT_EQ(driver.receive(waiter).value().status, Status::expired);
  EXPECT_EQ(driver.outcome().counts.locks, 0U);
}

TEST(ForcedEntry, EndsTheSessionsAndSkipsTheNumbersOfAStateInAnOlderFormat) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  Client old = driver.open();
  const std::chrono::sys_days day = std::chrono::year(2027) / 1 / 1;
  driver.apply_entry({.starts_term = true, .forced_at = day});
  EXPECT_EQ(driver.status(old, exclusive(Key::of("A"))), Status::expired);
  EXPECT_GE(driver.outcome().last_fence, fence_beyond(day));
  EXPECT_GT(driver.open().id().value, uint64_t{1} << 40);
}

class FullLockTable : public testing::Test {
 protected:
  FullLockTable() {
    driver.apply({{kAttachment, RaiseFormat{kFormat5}}});
    driver.call(holder, exclusive(cover));
    for (int64_t name = 1; name < 8; ++name) driver.call(hoarder, exclusive(Key::of("H", name)));
  }

  const Key cover = Key::of("PAT", 7);
  const Batch outliving{.locks = {exclusive(cover.child(1)), shared(cover.child(2))}, .unlocks = {{{cover}}}};
  Driver driver{{.max_locks = 8, .freeing_per_entry = 2}};
  Client holder = driver.open();
  Client hoarder = driver.open();
};

TEST_F(FullLockTable, CoveredLocksThatFindNoRoomStayCovered) {
  EXPECT_EQ(driver.status(holder, outliving), Status::limit);
  driver.call(hoarder, UnlockAll{});
  for (const int64_t child : {1, 2})
    EXPECT_EQ(driver.status(hoarder, within(0ms, exclusive(cover.child(child)))), Status::lock_timeout);
}

TEST_F(FullLockTable, FreedLocksOnlyDelayThem) {
  driver.call(hoarder, CloseSession{});
  ASSERT_EQ(driver.status(holder, outliving), Status::retry);
  driver.pass(1s);
  EXPECT_EQ(driver.status(holder, outliving), Status::ok);
}

}  // namespace
}  // namespace larch::state
