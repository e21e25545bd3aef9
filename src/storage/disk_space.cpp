#include "storage/disk_space.h"

#include <algorithm>

namespace larch::storage {
namespace {

constexpr uint64_t kForLog = 512 << 20;
constexpr uint64_t kLogShareOfSmallDisk = 4;
// A compaction frees its inputs only when it has written all its outputs. This is for two from lower
// levels, which may still be running beside the one from level 0 when space gets tight.
constexpr uint64_t kTablesInCompaction = 48;

}  // namespace

uint64_t DiskSpace::reserve() const {
  return std::min(kForLog, capacity / kLogShareOfSmallDisk) + unflushed +
         std::min(stored + unflushed, top_levels + kTablesInCompaction * table_bytes);
}

bool DiskSpace::is_short(bool was_short) const { return free < reserve() + (was_short ? reserve() / 8 : 0); }

}  // namespace larch::storage
