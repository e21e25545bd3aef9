#include "base/threads/spinner.h"

#include <gtest/gtest.h>

namespace larch {
namespace {

TEST(Spinner, LearnsOfEachOccasionByItself) {
  Spinner spinner(1h);
  if (!spinner.may_spin()) GTEST_SKIP() << "too few cores";
  spinner.note_occasion(1);
  for (int wait = 0; wait < 20; ++wait) spinner.spin(kNever, [] { return true; });
  EXPECT_TRUE(spinner.expects_short_wait());
  spinner.note_occasion(2);
  EXPECT_FALSE(spinner.expects_short_wait());
}

}  // namespace
}  // namespace larch
