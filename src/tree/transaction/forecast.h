#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tree/key.h"

namespace larch {

inline constexpr size_t kMaxForecasts = 16;  // In one claim.
inline constexpr size_t kLongestForecastValue = 128;

// What a run expects to do to a counter or a file's header, whatever it holds by then: add a little to some
// of the numbers in its text.
struct Forecast {
  Key key;
  std::vector<int64_t> steps;  // For each string of digits, in order.
  LARCH_OPEN_FIELDS(key, steps)
  bool operator==(const Forecast&) const = default;

  // None if the values differ in any other way, or not at all.
  static std::optional<Forecast> between(Key key, std::string_view before, std::string_view after);
  std::optional<std::string> applied_to(std::string_view value) const;  // None if it has another shape.
};

}  // namespace larch
