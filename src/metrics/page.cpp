#include "metrics/page.h"

#include <fmt/core.h>

namespace larch::metrics {
namespace {

std::string sample(std::string_view name, std::string_view type, std::string_view help, double value) {
  return fmt::format("# HELP larch_{0} {1}\n# TYPE larch_{0} {2}\nlarch_{0} {3}\n", name, help, type, value);
}

}  // namespace

void Page::counter(std::string_view name, std::string_view help, double value) {
  text_ += sample(fmt::format("{}_total", name), "counter", help, value);
}

void Page::gauge(std::string_view name, std::string_view help, double value) {
  text_ += sample(name, "gauge", help, value);
}

}  // namespace larch::metrics
