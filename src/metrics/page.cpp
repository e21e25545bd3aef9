#include "metrics/page.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>

namespace larch::metrics {
namespace {

constexpr auto kBounds =
    std::to_array<Duration>({250us, 500us, 1ms,   2ms,   3ms,   5ms, 7ms, 10ms, 15ms, 20ms,
                             30ms,  50ms,  100ms, 200ms, 500ms, 1s,  2s,  5s,   10s,  60s});

std::string sample(std::string_view name, std::string_view type, std::string_view help, double value) {
  return fmt::format("# HELP larch_{0} {1}\n# TYPE larch_{0} {2}\nlarch_{0} {3}\n", name, help, type, value);
}

// With no space and nothing to escape, so that a line still splits into a name and a value.
std::string plain(std::string_view text) {
  std::string plain(text);
  std::ranges::replace_if(
      plain, [](char c) { return c <= ' ' || c > '~' || c == '"' || c == '\\'; }, '_');
  return plain;
}

}  // namespace

void Page::counter(std::string_view name, std::string_view help, double value) {
  text_ += sample(fmt::format("{}_total", name), "counter", help, value);
}

void Page::counters(std::string_view name, std::string_view help, const std::vector<Sample>& samples) {
  std::map<std::string, double> lines;
  for (const Sample& each : samples) {
    std::string labels;
    for (const auto& [label, value] : each.labels)
      labels += fmt::format("{}{}=\"{}\"", labels.empty() ? "" : ",", label, plain(value));
    lines[labels] += each.value;
  }
  text_ += fmt::format("# HELP larch_{0}_total {1}\n# TYPE larch_{0}_total counter\n", name, help);
  for (const auto& [labels, value] : lines)
    text_ += fmt::format("larch_{}_total{{{}}} {}\n", name, labels, value);
}

void Page::gauge(std::string_view name, std::string_view help, double value) {
  text_ += sample(name, "gauge", help, value);
}

void Page::histogram(std::string_view name, std::string_view help, const Histogram& waits) {
  text_ += fmt::format("# HELP larch_{0} {1}\n# TYPE larch_{0} histogram\n", name, help);
  for (const Duration bound : kBounds)
    text_ += fmt::format("larch_{}_bucket{{le=\"{}\"}} {}\n", name, seconds_in(bound), waits.count(bound));
  text_ += fmt::format("larch_{0}_bucket{{le=\"+Inf\"}} {1}\nlarch_{0}_sum {2}\nlarch_{0}_count {1}\n", name,
                       waits.count(), waits.seconds());
}

}  // namespace larch::metrics
