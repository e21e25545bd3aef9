#include "metrics/page.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace larch::metrics {
namespace {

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

}  // namespace larch::metrics
