#include "storage/files/disk_space.h"

#include <algorithm>

namespace larch::storage {
namespace {

constexpr uint64_t kForLog = 512 << 20;
constexpr uint64_t kLogShareOfSmallDisk = 4;
// A compaction frees its inputs only when it has written all its outputs. This is for two from lower
// levels, which may still be running beside the one from level 0 when space gets tight.
constexpr uint64_t kTablesInCompaction = 48;
// Writes go on beside a long compaction, so it gets only a part of what lies beyond the reserve.
constexpr uint64_t kShareOfSpareRoom = 4;
constexpr uint64_t kOldTablesInRoom = 6;
constexpr uint64_t kMostKeptLog = uint64_t{512} << 30;
constexpr uint64_t kLeastShareOfChanges = 50;

uint64_t for_log_and_flushes(const DiskSpace& disk) {
  return std::min(kForLog, disk.capacity / kLogShareOfSmallDisk) + disk.unflushed;
}

}  // namespace

uint64_t DiskSpace::reserve() const {
  return for_log_and_flushes(*this) +
         std::min(stored + unflushed, top_levels + kTablesInCompaction * table_bytes);
}

// An ordinary one is always let through: what it drops is the only way for a disk to get room again.
// Those that are running don't take its room, as far as they fit beyond the reserve.
uint64_t DiskSpace::room_for_compactions(uint64_t running) const {
  const auto free_beyond = [this](uint64_t bytes) { return free - std::min(free, bytes); };
  const uint64_t spare = free_beyond(reserve());
  const uint64_t ordinary =
      std::clamp(free_beyond(for_log_and_flushes(*this)), top_levels + kTablesThatOneDrags * table_bytes,
                 top_levels + kTablesInCompaction * table_bytes);
  return std::max(
      {spare / kShareOfSpareRoom, std::min(running, spare) + ordinary, kOldTablesInRoom * largest_old_table});
}

uint64_t DiskSpace::room_for_kept_log(uint64_t kept) const {
  return std::min((free + kept - std::min(free + kept, 2 * reserve())) / 2, kMostKeptLog);
}

uint64_t DiskSpace::room_for_changes(uint64_t kept) const {
  return std::max(room_for_kept_log(kept) / 2, capacity / kLeastShareOfChanges);
}

uint64_t DiskSpace::room_for_held_log(uint64_t log) const {
  return (free + log - std::min(free + log, reserve())) / 2;
}

bool DiskSpace::has_oversized_table() const {
  return kOldTablesInRoom * largest_old_table > kTablesThatOneDrags * table_bytes;
}

bool DiskSpace::is_short(bool was_short) const { return free < reserve() + (was_short ? reserve() / 8 : 0); }

}  // namespace larch::storage
