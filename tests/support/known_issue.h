#pragma once

#include <gtest/gtest.h>

// An expected failure, for a bug under "Known issues" in the README. It fails once the promise is kept.
#define EXPECT_KNOWN_ISSUE(is_kept, reason)                                                          \
  EXPECT_FALSE(is_kept) << "This known issue is gone, so expect the promise and update the README: " \
                        << (reason)
