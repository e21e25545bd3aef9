#pragma once

#include <cstddef>
#include <cstdint>

namespace larch::wire {

// What writes cost a store, roughly, in bytes.
constexpr size_t work_of(size_t updates, size_t bytes) { return updates * 100 + bytes; }

// The most work that the leader would like in one request of a batch job. Zero is any. Every other session
// waits while a request applies, so only its sender can spare them that.
using Grain = uint32_t;

constexpr bool fits(Grain grain, size_t updates, size_t bytes) {
  return grain == 0 || work_of(updates, bytes) <= grain;
}

}  // namespace larch::wire
