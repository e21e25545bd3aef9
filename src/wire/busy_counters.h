#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace larch::wire {

// The counters, such as files' headers, at which a run without a turn would probably lose. Each is a hash of
// its key. Only speed depends on them.
using BusyCounters = std::vector<uint32_t>;
inline constexpr size_t kMostBusyCounters = 16;

// Never zero.
constexpr uint32_t hash_of_counter(std::string_view key) {
  uint32_t hash = 2'166'136'261;  // FNV-1a
  for (const char byte : key) hash = (hash ^ static_cast<uint8_t>(byte)) * 16'777'619;
  return hash | 1;
}

}  // namespace larch::wire
