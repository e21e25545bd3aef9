#pragma once

#include <cstdlib>
#include <string_view>

namespace larch::fill {

// For a comparison: LARCH_FILL may list plain, whole, prefix, lz4 and trace.
inline bool tried(std::string_view word) {
  static const char* const kWords = std::getenv("LARCH_FILL");  // NOLINT(concurrency-mt-unsafe)
  return kWords != nullptr && std::string_view(kWords).find(word) != std::string_view::npos;
}

}  // namespace larch::fill
