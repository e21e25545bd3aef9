#include "server/admin/disk_watch.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

// An entry is logged each millisecond, and committed and synced these times later.
bool hands_over(Duration commit, Duration sync, size_t backlog_bytes) {
  DiskWatch watch;
  const auto index_at = [](Duration time) { return Index{static_cast<uint64_t>(time / 1ms)}; };
  for (Duration time = 10s; time < 20s; time += 1ms) {
    if (watch.poll(Instant(time),
                   {index_at(time), index_at(time - sync), index_at(time - commit), backlog_bytes}))
      return true;
  }
  return false;
}

TEST(DiskWatch, SyncsMustBeSlowInThemselvesAndBesideCommits) {
  EXPECT_TRUE(hands_over(2ms, 300ms, 0));
  EXPECT_FALSE(hands_over(2ms, 200ms, 0));
  EXPECT_FALSE(hands_over(200ms, 900ms, 0));
  EXPECT_FALSE(hands_over(900ms, 300ms, 0));
}

TEST(DiskWatch, TheQueueOfABulkLoadIsNotASlowDisk) {
  EXPECT_FALSE(hands_over(10ms, 900ms, 32 << 20));
  EXPECT_TRUE(hands_over(10ms, 900ms, 5 << 20));
}

}  // namespace
}  // namespace larch::server
