#include "wire/run_counts.h"

#include <gtest/gtest.h>

namespace larch::wire {
namespace {

TEST(RunCounts, KeepsTheTotalOfMoreKindsThanItHasRoomFor) {
  RunCounts runs;
  for (size_t index = 0; index < 4 * RunCounts::kMostKinds; ++index)
    runs.add({"refused", "write", std::to_string(index / 2)});
  ASSERT_EQ(runs.counts.size(), RunCounts::kMostKinds + 1);
  EXPECT_EQ(runs.counts.front().global, "");
  EXPECT_EQ(runs.counts.front().tries, 2 * RunCounts::kMostKinds);
  EXPECT_EQ(runs.counts.back().tries, 2U);
}

TEST(RunCounts, StaysSmallWhateverAClientSends) {
  RunCounts runs;
  for (size_t index = 0; index < 4 * RunCounts::kMostKinds; ++index)
    runs.add({std::to_string(index) + std::string(1000, 'x')});
  EXPECT_EQ(runs.counts.size(), 2 * RunCounts::kMostKinds);
  EXPECT_EQ(runs.counts.front().outcome.size(), RunCounts::kLongestText);
}

}  // namespace
}  // namespace larch::wire
