#pragma once

#include <string_view>

namespace larch {

// Collects the verdict of a part's checks on its own state. They are too slow for a real server, so only
// tests ask.
class Invariants {
 public:
  // `rule` must be a literal.
  void require(bool holds, std::string_view rule) {
    if (!holds && broken_.empty()) broken_ = rule;
  }
  // The first rule that did not hold, if any.
  std::string_view broken() const { return broken_; }

 private:
  std::string_view broken_;
};

}  // namespace larch
