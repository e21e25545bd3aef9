#pragma once

#include "storage/compaction/tables.h"

namespace larch::storage {

struct SmallTables {
  size_t level = 0;
  std::vector<std::string> names;
};

// Compaction never returns to keys that are no longer written, so the scraps that kills leave of their tables
// would stay for ever, each with a descriptor. These are the long runs of them, each to be rewritten as one.
std::vector<SmallTables> runs_of_small_tables(const Levels& levels, uint64_t full_table_bytes);

}  // namespace larch::storage
