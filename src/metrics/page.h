#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/histogram.h"

namespace larch::metrics {

// One scrape, in Prometheus's text format. Every name gets the prefix larch_.
class Page {
 public:
  struct Sample {
    std::vector<std::pair<std::string_view, std::string_view>> labels;  // The values may be any bytes.
    double value = 0;
  };

  // The name gets the suffix _total.
  void counter(std::string_view name, std::string_view help, double value);
  void counters(std::string_view name, std::string_view help, const std::vector<Sample>& samples);
  void gauge(std::string_view name, std::string_view help, double value);
  void histogram(std::string_view name, std::string_view help, const Histogram& waits);  // In seconds.

  const std::string& text() const { return text_; }

 private:
  std::string text_;
};

}  // namespace larch::metrics
