#pragma once

#include <cstddef>
#include <cstdint>

namespace larch::storage {

struct StoreOptions {
  uint64_t memory_bytes = uint64_t{1} << 30;  // For memtables, indexes, filters and cached blocks together.
  bool page_cache = true;                     // Else tables are read and written with O_DIRECT.
  bool create = false;                        // Else a missing store counts as damage.
  bool serves = false;                        // It then warns if it has too little memory.

  // Tests shrink these, to reach the rare paths.
  size_t most_point_deletes = 1000;  // A larger span is cleared by one range delete.
  size_t most_gaps = 512;
  size_t least_runs_on_trails = 1 << 16;
  uint64_t most_skips = 128;  // Deleted keys that a seek steps over before it looks for a known gap.
  uint64_t bytes_worth_reclaiming = 8 << 20;
  uint64_t most_free_bytes = UINT64_MAX;  // Of the disk.
};

}  // namespace larch::storage
