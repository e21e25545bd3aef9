#include <gtest/gtest.h>

#include "usage/board.h"

namespace larch::usage {
namespace {

wire::Usage with_commit(Duration took) {
  Waits waits;
  waits.record(Wait::commit, took);
  return {.sessions = {{SessionId{1}, {.writes = 1000}}}, .waits = waits.packed()};
}

Histogram commits_in(const std::optional<wire::Usage>& report) {
  Waits waits;
  waits.add(report.value().waits);
  return waits.of(Wait::commit);
}

TEST(LedgerTest, AReportHasTheWaitsOfTwoPeriodsAndTheMetricsHaveAll) {
  Ledger ledger("app1", 1);
  Instant now{1000s};
  std::vector<Duration> longest;
  for (const Duration took : {900ms, 5ms, 3ms}) {
    ledger.add(now, with_commit(took));
    const Histogram commits = commits_in(ledger.take_report(now += kReportPeriod));
    longest.push_back(commits.longest());
    EXPECT_GE(commits.percentile(1), took);
    EXPECT_LE(commits.percentile(1), took + took / 8);
  }
  EXPECT_EQ(longest, (std::vector<Duration>{900ms, 900ms, 5ms}));
  const Histogram& all = ledger.waits().of(Wait::commit);
  EXPECT_EQ(all.count(), 3U);
  EXPECT_EQ(all.count(4ms), 1U);
  EXPECT_NEAR(all.seconds(), 0.908, 0.015);
}

TEST(LedgerTest, DamagedWaitsArePassedOver) {
  Ledger ledger("app1", 1);
  ledger.add(Instant{1000s}, {.waits = {{}, {5, 700, 2}, {5, UINT64_MAX, 1}, {0, 0}, {0}, {0, 1, 1}}});
  for (const WaitKind& kind : kWaitKinds)
    EXPECT_EQ(ledger.waits().of(kind.wait).count(), kind.wait == Wait::commit ? 2U : 0U);
}

TEST(LedgerTest, AnIdleAgentsCertificateStaysKnownAndAMovedOnesDoesNot) {
  Ledger ledger("app1", 1);
  ledger.set_certificate_end(5000s);
  Board board;
  Instant now{1000s};
  board.post(now, {2}, "agent-moved", {.certificate_ends = 4000s});
  EXPECT_EQ(board.nearest_expiry(now).certificate, "agent-moved");
  size_t reports = 0;
  for (; now < Instant{1100s}; now += 1s) {
    if (const auto report = ledger.take_report(now)) {
      board.post(now, {1}, "agent-app1", *report);
      ++reports;
    }
  }
  EXPECT_EQ(reports, 10U);
  EXPECT_EQ(board.nearest_expiry(now), (Expiry{5000s, "agent-app1"}));
}

}  // namespace
}  // namespace larch::usage
