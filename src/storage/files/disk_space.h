#pragma once

#include <cstdint>

namespace larch::storage {

// A rebuild leaves this much free, so that the server can still run and start.
inline constexpr uint64_t kRoomToRun = 64 << 20;

// One small table takes along all that it overlaps, which RocksDB usually keeps to about this many.
inline constexpr uint64_t kTablesThatOneDrags = 26;

// What decides whether the database may grow.
struct DiskSpace {
  uint64_t capacity = 0;  // Of the file system.
  uint64_t free = 0;
  uint64_t stored = 0;  // In the store's tables.
  uint64_t unflushed = 0;
  uint64_t table_bytes = 0;  // The size of a full table.
  // In level 0 and the level that it is merged into, which one compaction can take whole.
  uint64_t top_levels = 0;
  // Tables that were written with more memory are larger, and a few of them must fit all the same.
  uint64_t largest_old_table = 0;

  // What a server needs to keep running while nothing grows: room for its log, flushes and compactions.
  uint64_t reserve() const;
  // The most that all running compactions may take as inputs, which are freed only when they end.
  // `running` is what they have taken so far.
  uint64_t room_for_compactions(uint64_t running) const;
  bool has_oversized_table() const;  // Which lifts that limit.
  // A disk that is short stays so until it has an eighth more than the reserve.
  bool is_short(bool was_short) const;
  // Whether compactions must run one at a time. RocksDB deletes no table until every compaction that was
  // running during its life has ended, so what others discard beside a long one has no bound.
  bool is_tight() const { return free < 2 * reserve(); }
  // For the log that is kept for other servers, which has `kept` now. It is gone before the disk is tight.
  uint64_t room_for_kept_log(uint64_t kept) const;
  // For the feed, likewise. But nothing can replace that, so a small share of the disk always stays its own.
  uint64_t room_for_changes(uint64_t kept) const;
  // For the log that others still lack, if all of the log now takes that much.
  uint64_t room_for_held_log(uint64_t log) const;
  // Whether readers must let go of replaced tables, before those fill the disk and stop the server.
  bool is_desperate() const { return free < reserve() / 2; }
};

}  // namespace larch::storage
