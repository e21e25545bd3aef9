#include "daemon/commit_size.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

CommitSize after_a_quick_backlog() {
  CommitSize size;
  for (int write = 0; write < 10; ++write) size.learn(size.bytes(), 1ms);
  return size;
}

TEST(CommitSize, GrowsToItsLimitUnderAQuickBacklog) {
  EXPECT_EQ(after_a_quick_backlog().bytes(), CommitSize::kMost);
}

TEST(CommitSize, OneSlowWriteMakesTheNextSmall) {
  CommitSize size = after_a_quick_backlog();
  size.learn(size.bytes(), CommitSize::kSlow);
  EXPECT_EQ(size.bytes(), CommitSize::kLeast);
}

TEST(CommitSize, ShrinksOnceTheBacklogIsGone) {
  CommitSize size = after_a_quick_backlog();
  for (int write = 0; write < 20; ++write) size.learn(100, 20us);
  EXPECT_EQ(size.bytes(), CommitSize::kLeast);
}

}  // namespace
}  // namespace larch::server
