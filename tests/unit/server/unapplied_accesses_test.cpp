#include "server/escrow/unapplied_accesses.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

class UnappliedAccessesTest : public testing::Test {
 protected:
  bool is_contested(uint64_t session, const char* counter) {
    ++last;
    const wire::Request request{
        .session = {{session}}, .number = {last.value}, .command = Increment{Key::of(counter), "1"}};
    return accesses.add(last, request, true).is_contested;
  }

  UnappliedAccesses accesses;
  InputNumber last;
};

TEST_F(UnappliedAccessesTest, OnlyAnotherSessionsCallOnTheSameKeyContests) {
  EXPECT_FALSE(is_contested(1, "A"));
  EXPECT_FALSE(is_contested(1, "A"));
  EXPECT_FALSE(is_contested(2, "B"));
  EXPECT_TRUE(is_contested(2, "A"));
}

TEST_F(UnappliedAccessesTest, ACallContestsForOneCommitAfterItHasApplied) {
  is_contested(1, "A");
  is_contested(1, "B");
  accesses.on_applied(last);
  EXPECT_TRUE(is_contested(2, "A"));
  accesses.on_applied(last);
  EXPECT_FALSE(is_contested(2, "B"));
}

}  // namespace
}  // namespace larch::server
