#include "tree/transaction/forecast.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>

namespace larch {
namespace {

constexpr int64_t kLongestStep = 16;
constexpr size_t kMostDigits = 18;
constexpr std::string_view kDigits = "0123456789";

struct Numeral {
  size_t start = 0;
  size_t size = 0;
  int64_t value = 0;
};

std::vector<Numeral> numerals_in(std::string_view text) {
  std::vector<Numeral> all;
  for (size_t start = text.find_first_of(kDigits); start < text.size();) {
    const size_t end = std::min({text.find_first_not_of(kDigits, start), text.size(), start + kMostDigits});
    std::from_chars(text.data() + start, text.data() + end,
                    all.emplace_back(Numeral{start, end - start}).value);
    start = text.find_first_of(kDigits, end);
  }
  return all;
}

}  // namespace

std::optional<Forecast> Forecast::between(Key key, std::string_view before, std::string_view after) {
  if (before == after || std::max(before.size(), after.size()) > kLongestForecastValue) return std::nullopt;
  const std::vector<Numeral> from = numerals_in(before);
  const std::vector<Numeral> to = numerals_in(after);
  if (from.size() != to.size()) return std::nullopt;
  Forecast forecast{std::move(key)};
  for (size_t place = 0; place < from.size(); ++place)
    forecast.steps.push_back(to[place].value - from[place].value);
  if (forecast.applied_to(before) != after) return std::nullopt;
  return forecast;
}

std::optional<std::string> Forecast::applied_to(std::string_view value) const {
  if (value.size() > kLongestForecastValue) return std::nullopt;
  const std::vector<Numeral> numerals = numerals_in(value);
  if (numerals.size() != steps.size()) return std::nullopt;
  std::string text(value);
  for (size_t place = steps.size(); place-- > 0;) {
    const auto [start, size, number] = numerals[place];
    const int64_t step = steps[place];
    if (step > kLongestStep || step < -std::min(number, kLongestStep)) return std::nullopt;
    if (step != 0) text.replace(start, size, std::to_string(number + step));
  }
  return text;
}

}  // namespace larch
