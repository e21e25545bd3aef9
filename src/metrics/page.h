#pragma once

#include <string>
#include <string_view>

namespace larch::metrics {

// One scrape, in Prometheus's text format. Every name gets the prefix larch_.
class Page {
 public:
  // The name gets the suffix _total.
  void counter(std::string_view name, std::string_view help, double value);
  void gauge(std::string_view name, std::string_view help, double value);

  const std::string& text() const { return text_; }

 private:
  std::string text_;
};

}  // namespace larch::metrics
