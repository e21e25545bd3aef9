#include "storage/files/scan_pace.h"

#include <gtest/gtest.h>

#include <functional>

namespace larch::storage {
namespace {

constexpr uint64_t kMiB = 1 << 20;

// A disk that reads a MiB each millisecond. Returns the MiB that a scan reads in ten seconds.
uint64_t scan(Duration between_syncs, const std::function<Duration(bool is_reading)>& sync) {
  ScanPace pace;
  const Instant start = Instant() + 1h;
  uint64_t read = 0;
  Instant next_read = start;
  for (Instant now = start - 5s; now < start + 10s; now += 1ms) {
    const bool is_reading = now >= next_read;
    if (is_reading) {
      next_read = now + pace.pause_after(now, kMiB);
      ++read;
    }
    if ((now - start) % between_syncs == 0ms) pace.on_sync(now, sync(is_reading));
  }
  return read;
}

Duration on_shared_queue(bool is_reading) { return is_reading ? 10ms : 1ms; }

TEST(ScanPace, AnIdleServerScansAtFullSpeed) { EXPECT_EQ(scan(1s, on_shared_queue), 10000U); }

TEST(ScanPace, ABusyOneDelaysFewSyncsButGoesOn) {
  const uint64_t read = scan(1ms, on_shared_queue);
  EXPECT_LT(read, 2500U);
  EXPECT_GT(read, 10 * ScanPace::kLeastBytesPerSecond / kMiB);
}

TEST(ScanPace, ItSpeedsUpWhereSyncsDontSuffer) {
  EXPECT_GT(scan(1ms, [syncs = 0](bool /*is_reading*/) mutable { return 1ms + ++syncs * 37 % 100 * 10us; }),
            5000U);
}

}  // namespace
}  // namespace larch::storage
