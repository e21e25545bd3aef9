#include "gtm/library/runs/drill.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <stdexcept>

namespace larch::gtm {
namespace {

constexpr std::array<std::string_view, 4> kWays{"end", "call", "timer", "lies"};
constexpr Duration kLongestLie = 20ms;

[[noreturn]] void refuse() {
  throw std::runtime_error("LARCH_DRILL is like rewinds=3,ways=end+call+timer+lies,seed=7");
}

std::string_view take_until(char separator, std::string_view& text) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

size_t number_of(std::string_view text) {
  size_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) refuse();
  return number;
}

}  // namespace

Drill::Drill() {                                      // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const char* variable = std::getenv("LARCH_DRILL");  // NOLINT(concurrency-mt-unsafe)
  for (std::string_view rest = variable != nullptr ? variable : ""; !rest.empty();) {
    std::string_view value = take_until(',', rest);
    const std::string_view name = take_until('=', value);
    set(name, value);
  }
}

void Drill::set(std::string_view name, std::string_view value) {
  if (name == "rewinds") {
    rewinds_ = number_of(value);
  } else if (name == "seed") {
    std::seed_seq seed{number_of(value)};
    dice_.seed(seed);
  } else if (name == "ways" && !value.empty()) {
    for (ways_.clear(); !value.empty();) {
      const auto* const way = std::ranges::find(kWays, take_until('+', value));
      if (way == kWays.end()) refuse();
      ways_.push_back(static_cast<Way>(way - kWays.begin()));
    }
  } else {
    refuse();
  }
}

// Short and long tries are about equally likely.
void Drill::begin_try() {
  way_ = Way::none;
  due_ = kNever;
  if (left_ == 0) return;
  --left_;
  way_ = ways_[below(std::ssize(ways_))];
  reads_ = 0;
  calls_left_ = 2 + below(2 << below(11));
  if (way_ == Way::timer) due_ = BootClock::now() + std::chrono::microseconds(5 + below(8 << below(10)));
  if (way_ == Way::lies) due_ = BootClock::now() + kLongestLie;
}

void Drill::lie(const Read& read, Result& answer) {
  if (below(++reads_ < 8 ? 3 : 40) != 0) return;
  if (std::holds_alternative<Get>(read)) {
    answer.value = below(3) != 0 ? std::optional(std::to_string(below(1000)) + "^lie") : std::nullopt;
  } else if (std::holds_alternative<Data>(read)) {
    answer.number = answer.number != 0 ? 0 : 11;
  } else {
    answer = {};
  }
}

}  // namespace larch::gtm
