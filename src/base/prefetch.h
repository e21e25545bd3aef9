#pragma once

#include <cstddef>

namespace larch {

inline constexpr size_t kCacheLineBytes = 64;

// Starts bringing memory into the processor's cache, so that several misses take the time of one.
inline void prefetch(const void* start, size_t bytes = 1) {
  if (start == nullptr) return;
  for (size_t offset = 0; offset < bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset);
    asm volatile("");  // Else GCC sees a loop with no effect, and removes it.
  }
}

}  // namespace larch
