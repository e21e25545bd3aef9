#pragma once

#include <cstdlib>
#include <string>

namespace larch {

// A switch for the measurements in journal/read-ahead.md.
inline uint32_t experiment(const char* name, uint32_t otherwise) {
  const char* text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoul(text);
}

}  // namespace larch
