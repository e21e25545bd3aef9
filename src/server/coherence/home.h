#pragma once

#include <functional>

#include "tree/key.h"

namespace larch::server {

// Hashes of the global and of the subtree ^NAME(subscript) that hold all of a span. Zero if none does.
// Nearly every write and range lies in one such subtree, so two numbers tell most of them apart.
struct Home {
  size_t global = 0;
  size_t subtree = 0;

  static Home of(const Span& span) {
    const auto hash = [](std::string_view key) {
      return key.empty() ? 0 : std::hash<std::string_view>()(key) | 1;
    };
    const std::string_view global = span.enclosing(0);
    // A global's own node, often a counter, is a home by itself.
    const bool top_node =
        span.begin == global && span.end.size() == global.size() + 1 && span.end.back() == '\0';
    return {hash(global), hash(top_node ? global : span.enclosing(1))};
  }
};

}  // namespace larch::server
