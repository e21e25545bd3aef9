#include "tree/markers.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace larch::markers {
namespace {

constexpr std::string_view kName = "%LarchPrivate";
// A $JOB is this exponent, and then at most four pairs of digits.
constexpr char kEightDigits = '\xc6';
constexpr size_t kLongestJob = 5;

}  // namespace

std::vector<std::string_view> roots_of(std::string_view key) {
  std::vector<std::string_view> roots;
  for (size_t at = 0; (at = key.find(kEightDigits, at + 1)) != std::string_view::npos;) {
    const size_t end = key.find('\0', at);
    // Its marker would be too deep.
    if (std::cmp_greater_equal(std::ranges::count(key.substr(0, at), '\0'), kMaxSubscripts)) break;
    if (key[at - 1] == '\0' && end - at <= kLongestJob && end + kName.size() + 3 < kMaxKeyBytes)
      roots.push_back(key.substr(0, end + 1));
  }
  return roots;
}

Key marker_of(std::string_view root) { return Key{std::string(root)}.child(kName); }

std::string_view root_marked_by(std::string_view key) {
  if (key.empty() || !key.substr(0, key.size() - 1).ends_with(kName)) return {};
  const std::vector<std::string_view> roots = roots_of(key);
  return !roots.empty() && marker_of(roots.back()).bytes == key ? roots.back() : std::string_view();
}

Error out_of_reach(std::string_view root) {
  const Key key{std::string(root)};
  return {Status::invalid,
          fmt::format("job {} of Larch 0.8.0 kept this part of ^{} in its own memory. If that job has ended, "
                      "KILL the whole part",
                      key.last_subscript(), key.name())};
}

}  // namespace larch::markers
