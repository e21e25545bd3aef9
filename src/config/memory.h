#pragma once

#include "base/control_groups.h"
#include "config/config.h"

namespace larch::config {

inline constexpr uint64_t kLeastMemory = 32 << 20;

// For that server's caches and write buffers: `memory`, or without that, a share of what its machine has.
uint64_t memory_of(const Config& config, ServerId id, uint64_t machine_bytes = usable_memory());

}  // namespace larch::config
