#include "state/restore.h"

#include "driver.h"
#include "state/lost_numbers.h"
#include "support/known_issue.h"

namespace larch::state {
namespace {

SessionId first_id_after_restoring(MemoryStore store, Fence least_fence) {
  begin_anew(store, {Index{100}}, {.origin = 1, .least_fence = least_fence});
  return Driver({}, &store).open().id();
}

TEST(Restore, SessionIdsPassThoseGivenOutSinceThePointAndByEarlierRestores) {
  Driver driver;
  driver.open();
  const MemoryStore point = driver.memory();
  SessionId last;
  for (int session = 0; session < 100; ++session) last = driver.open().id();

  EXPECT_GT(first_id_after_restoring(point, {}), last);
  const Fence at_first{uint64_t{1} << 54};
  const SessionId first = first_id_after_restoring(point, at_first);
  EXPECT_GT(first, last);
  EXPECT_GT(first_id_after_restoring(point, at_first + 4 * kFencesSkippedEachTerm), first + 1'000'000);
}

TEST(Restore, NumbersLeapOnceToTheFirstDateButNeverFall) {
  const std::chrono::sys_days day = std::chrono::year(2027) / 1 / 1;
  const auto last_fence = [&](uint32_t format, Fence least_fence) {
    Driver old;
    old.apply({{kAttachment, RaiseFormat{format}}});
    MemoryStore store = old.memory();
    begin_anew(store, {Index{100}}, {.origin = 1, .least_fence = least_fence});
    Driver restored({}, &store);
    restored.apply({});
    for (const auto date : {day + 0h, day + 1h}) restored.apply({{{}, Note{Stamp{date.time_since_epoch()}}}});
    return restored.outcome().last_fence;
  };
  EXPECT_EQ(last_fence(kFormat7, fence_beyond(day - 1h)), fence_beyond(day));
  EXPECT_EQ(last_fence(kFormat7, fence_beyond(day + 1min)), fence_beyond(day + 1min));
  EXPECT_EQ(last_fence(kFormat6, fence_beyond(day - 1h)), fence_beyond(day - 1h));
}

TEST(Restore, KnownIssueNumbersRiseAfterARestoreWithSpareCertificates) {
  const std::chrono::sys_days day = std::chrono::year(2027) / 1 / 1;
  Driver old;
  old.apply({{kAttachment, RaiseFormat{kFormat7}}});
  MemoryStore backup = old.memory();
  begin_anew(backup, {Index{100}}, {.origin = 1, .least_fence = fence_beyond(day)});
  const auto last_fence = [&](std::chrono::sys_seconds certified, std::chrono::sys_seconds started) {
    MemoryStore store = backup;
    begin_anew(store, {Index{200}}, {.origin = 2, .least_fence = fence_beyond(certified)});
    Driver restored({}, &store);
    restored.apply({});
    restored.apply({{{}, Note{Stamp{started.time_since_epoch()}}}});
    return restored.outcome().last_fence;
  };
  const Fence second = last_fence(day + 2h, day + 2h);
  EXPECT_GT(second, last_fence(day + 1h, day + 1h));
  expect_broken(second > last_fence(day - 1h, day + 1h));
}

TEST(Restore, KeepsOnlyLimitsAndWritesThemSoThatTheLastReleaseReadsThem) {
  Driver driver;
  for (const auto& [name, text] :
       RightsByName{{"admin-a", "watch"}, {"agent-a", ""}, {"agent-b", "read all"}})
    driver.apply({{{}, Note{SetRights{name, text}}}});
  MemoryStore store = driver.memory();
  for (int time = 0; time < 2; ++time) begin_anew(store, {Index{100}}, {.origin = 1});
  EXPECT_EQ(*Machine(store).standing()->rights,
            (RightsByName{{"admin-a", "watch"}, {"agent-b", " read all"}}));
}

}  // namespace
}  // namespace larch::state
