#include <gtest/gtest.h>

#include <stdexcept>
#include <string_view>

namespace larch {
namespace {

std::string_view always_throws() { throw std::runtime_error("no result"); }
std::string_view (*volatile unknown_function)() = always_throws;

[[gnu::noinline]] void dirty_the_stack() {
  [[maybe_unused]] volatile char space[1024];  // NOLINT(modernize-avoid-c-arrays)
  for (volatile char& byte : space) byte = 7;
}

template <class Step>
void attempt(Step step) {
  try {
    step();
  } catch (const std::exception& error) {
    testing::Test::RecordProperty("caught", error.what());
  }
}

[[gnu::noinline]] size_t size_after_a_throw() {
  std::string_view result;
  attempt([&] { result = unknown_function(); });
  return result.size();
}

// GCC 12 gets this wrong without a flag in cmake/toolchain.cmake.
TEST(Compiler, AVariableKeepsItsValueWhenTheCallThatWouldReplaceItThrows) {
  dirty_the_stack();
  EXPECT_EQ(size_after_a_throw(), 0);
}

}  // namespace
}  // namespace larch
