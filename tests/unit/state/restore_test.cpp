#include "state/restore.h"

#include "driver.h"
#include "state/lost_numbers.h"

namespace larch::state {
namespace {

constexpr std::chrono::sys_days kDay = std::chrono::year(2027) / 1 / 1;

struct Numbers {
  Fence fence;
  SessionId session;
  MemoryStore store;
};

// The first that a cluster gives out, whose first entries have those dates.
Numbers first_numbers(Driver& driver, std::chrono::sys_seconds date) {
  driver.apply({});
  for (const auto each : {date, date + 1h}) driver.apply({{{}, Note{Stamp{each.time_since_epoch()}}}});
  const SessionId session = driver.open().id();
  return {driver.outcome().last_fence, session};
}

Numbers after_restoring(MemoryStore store, std::chrono::sys_seconds date) {
  begin_anew(store, {Index{100}}, 1);
  Driver driver({}, &store);
  Numbers numbers = first_numbers(driver, date);
  numbers.store = store;
  return numbers;
}

class Restore : public testing::TestWithParam<uint32_t> {
 protected:
  Restore() { driver.apply({{kAttachment, RaiseFormat{GetParam()}}}); }

  Driver driver;
};
INSTANTIATE_TEST_SUITE_P(Formats, Restore, testing::Values(kFormat6, kFormat7, kFormat8));

TEST_P(Restore, NumbersBeginAtTheFirstDateWhateverTheBackup) {
  const Numbers first = after_restoring(driver.memory(), kDay);
  EXPECT_EQ(first.fence, fence_beyond(kDay));
  const Numbers second = after_restoring(first.store, kDay + 1s);
  EXPECT_EQ(second.fence, fence_beyond(kDay + 1s));
  EXPECT_GT(second.session, first.session + 1'000'000);
  EXPECT_EQ(after_restoring(driver.memory(), kDay + 2s).fence, fence_beyond(kDay + 2s));
}

TEST_P(Restore, NumbersThatAreAheadOfTheClockStillRiseWithIt) {
  const Numbers ahead = after_restoring(driver.memory(), kDay + 24h);
  const Numbers first = after_restoring(ahead.store, kDay);
  EXPECT_GT(first.fence, fence_beyond(kDay + 24h * 365));
  EXPECT_GE(after_restoring(ahead.store, kDay + 1s).fence, first.fence + 4 * kFencesSkippedEachTerm);
}

TEST(ForcedEntry, GoesByTheVotersClocksFromFormat8AndBeforeThatByTheOperators) {
  for (const uint32_t format : {kFormat7, kFormat8}) {
    Driver driver;
    driver.apply({{kAttachment, RaiseFormat{format}}});
    driver.apply_entry({.starts_term = true, .forced_at = kDay + 24h});
    driver.restart();
    EXPECT_EQ(first_numbers(driver, kDay).fence, fence_beyond(format == kFormat8 ? kDay : kDay + 24h));
  }
}

TEST(LostSession, IsExpiredAndNotForgotten) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kFormat9}}});
  const MemoryStore standby = driver.memory();
  Client lost = driver.open();
  driver.memory() = standby;
  driver.restart();
  driver.apply_entry({.starts_term = true, .forced_at = kDay});
  EXPECT_EQ(driver.status(lost, Set{Key::of("A"), "x"}), Status::expired);
  first_numbers(driver, kDay);
  driver.pass(2h);
  driver.restart();
  EXPECT_EQ(driver.status(lost, Set{Key::of("A"), "x"}), Status::expired);
}

TEST(RestoredRights, KeepOnlyLimitsAndWriteThemSoThatTheLastReleaseReadsThem) {
  Driver driver;
  for (const auto& [name, text] :
       RightsByName{{"admin-a", "watch"}, {"agent-a", ""}, {"agent-b", "read all"}})
    driver.apply({{{}, Note{SetRights{name, text}}}});
  MemoryStore store = driver.memory();
  for (int time = 0; time < 2; ++time) begin_anew(store, {Index{100}}, 1);
  EXPECT_EQ(*Machine(store).standing()->rights,
            (RightsByName{{"admin-a", "watch"}, {"agent-b", " read all"}}));
}

}  // namespace
}  // namespace larch::state
