#include "base/fitting.h"

#include <gtest/gtest.h>

namespace larch::codec {
namespace {

struct Unknown {
  [[maybe_unused]] static constexpr bool kStandsForUnknown = true;
  LARCH_OPEN_FIELDS()
};

namespace before {
struct Step {
  std::string key;
  LARCH_OPEN_FIELDS(key)
};
struct Call {
  uint32_t number = 0;
  std::vector<std::variant<Step, Unknown>> steps;
  LARCH_FIELDS(number, steps)
  LARCH_ADDED_FIELDS()
};
}  // namespace before

struct Step {
  std::string key;
  Since<7, std::string> label;
  LARCH_OPEN_FIELDS(key, label)
};
struct Leap {
  static constexpr unsigned kSince = 7;
  uint32_t length = 0;
  LARCH_OPEN_FIELDS(length)
};
struct Call {
  uint32_t number = 0;
  std::vector<std::variant<Step, Unknown, Leap>> steps;
  Since<7, uint64_t> deadline;
  LARCH_FIELDS(number, steps)
  LARCH_ADDED_FIELDS(deadline)
};

Call with_all_that_is_new() { return {1, {Step{"a", {"new"}}, Leap{3}}, {9}}; }

TEST(Fitting, LeavesTheBytesThatTheReleaseBeforeWouldHaveLogged) {
  Call call = with_all_that_is_new();
  const std::string by_old_release = encode(decode<before::Call>(encode(call)));
  ASSERT_NE(encode(call), by_old_release);
  Fitting fitting(6);
  fitting.fit(call);
  EXPECT_TRUE(fitting.has_cut());
  EXPECT_EQ(encode(call), by_old_release);
}

TEST(Fitting, CutsNothingInTheNewFormat) {
  Call call = with_all_that_is_new();
  Fitting fitting(7);
  fitting.fit(call);
  EXPECT_FALSE(fitting.has_cut());
  EXPECT_EQ(encode(decode<Call>(encode(call))), encode(with_all_that_is_new()));
}

TEST(Fitting, CutsNothingFromWhatTheReleaseBeforeSent) {
  auto call = decode<Call>(encode(before::Call{1, {before::Step{"a"}}}));
  Fitting fitting(6);
  fitting.fit(call);
  EXPECT_FALSE(fitting.has_cut());
}

}  // namespace
}  // namespace larch::codec
