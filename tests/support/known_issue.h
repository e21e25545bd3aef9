#pragma once

#include <gtest/gtest-spi.h>

namespace larch {

// For a bug under "Known issues" in the README. The test fails once the promise is kept.
inline void expect_broken(bool is_kept) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept) << "a known issue", "a known issue");
}

}  // namespace larch
