#include "storage/compaction/write_pace.h"

#include <gtest/gtest.h>

namespace larch::storage {
namespace {

constexpr uint64_t kMemtable = 8 << 20;
constexpr uint64_t kHuge = uint64_t{1} << 40;

// The pauses of `count` writes that come `gap` apart.
Duration total_pause(WritePace& pace, int count, uint64_t bytes, Duration gap) {
  Duration total{};
  for (int write = 0; write < count; ++write)
    total += pace.pause_before(Instant(1h) + write * gap + total, bytes);
  return total;
}

TEST(WritePace, AStoreThatKeepsUpIsNeverSlowed) {
  WritePace pace(kMemtable);
  pace.set_backlog(kHuge, kHuge);
  pace.set_backlog(8, 100 * kMemtable);
  EXPECT_EQ(total_pause(pace, 1000, 1 << 20, {}), Duration{});
}

TEST(WritePace, EitherKindOfBacklogLowersTheRateByDegrees) {
  WritePace pace(kMemtable);
  pace.set_backlog(22, 0);
  EXPECT_EQ(pace.bytes_per_second(), 2 * WritePace::kLeastBytesPerSecond);
  pace.set_backlog(0, 384 * kMemtable);
  EXPECT_EQ(pace.bytes_per_second(), 4 * WritePace::kLeastBytesPerSecond);
}

TEST(WritePace, AFloodKeepsTheLeastRateHoweverLongTheBacklogGrows) {
  WritePace pace(kMemtable);
  for (uint64_t flush = 0; flush < 100; ++flush) pace.set_backlog(40 + flush, kHuge + flush);
  const Duration pause = total_pause(pace, 64, WritePace::kLeastBytesPerSecond / 64, {});
  EXPECT_GT(pause, 950ms);
  EXPECT_LE(pause, 1s);
}

TEST(WritePace, TrafficBelowTheLeastRateNeverWaits) {
  WritePace pace(kMemtable);
  pace.set_backlog(kHuge, kHuge);
  EXPECT_EQ(total_pause(pace, 10'000, 3000, 1ms), Duration{});
}

TEST(WritePace, AHugeWriteWaitsBrieflyAndLeavesNoDebt) {
  WritePace pace(kMemtable);
  pace.set_backlog(kHuge, kHuge);
  EXPECT_EQ(pace.pause_before(Instant(1h), 64 << 20), 50ms);
  EXPECT_EQ(pace.pause_before(Instant(1h) + 51ms, 100), Duration{});
}

}  // namespace
}  // namespace larch::storage
