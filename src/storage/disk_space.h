#pragma once

#include <cstdint>

namespace larch::storage {

// What decides whether the database may grow.
struct DiskSpace {
  uint64_t capacity = 0;  // Of the file system.
  uint64_t free = 0;
  uint64_t stored = 0;  // In the store's tables.
  uint64_t unflushed = 0;
  uint64_t table_bytes = 0;  // The size of a full table.

  // What a server needs to keep running while nothing grows: room for its log, flushes and compactions.
  uint64_t reserve() const;
  // A disk that is short stays so until it has an eighth more than the reserve.
  bool is_short(bool was_short) const;
};

}  // namespace larch::storage
