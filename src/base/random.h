#pragma once

#include <cstdint>
#include <random>

namespace larch {

// From the system, and never zero. For shells and tools: logic is handed its seed.
inline uint64_t random_number() {
  std::random_device source;
  return std::uniform_int_distribution<uint64_t>(1)(source);
}

}  // namespace larch
