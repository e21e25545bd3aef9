#include "base/substring.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace larch {
namespace {

TEST(Substring, AgreesWithFindAtEveryLengthAndPlace) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): a failure must repeat.
  const auto draw = [&](size_t size) {
    std::vector<char> bytes(size);  // With no spare byte, so that a sanitizer sees any overrun.
    for (char& byte : bytes)
      byte = std::string_view(
                 "\0\xff"
                 "12",
                 4)
                 .at(random() % 4);
    return bytes;
  };
  for (int round = 0; round < 50'000; ++round) {
    const std::vector<char> drawn = draw(random() % 100);
    const std::vector<char> sought = draw(random() % 7);
    const std::string_view text(drawn.data(), drawn.size());
    const std::string_view part(sought.data(), sought.size());
    ASSERT_EQ(has_substring(text, part), text.find(part) != std::string_view::npos) << round;
    ASSERT_TRUE(has_substring(text, text.substr(random() % (text.size() + 1), 1 + random() % 40))) << round;
  }
}

}  // namespace
}  // namespace larch
