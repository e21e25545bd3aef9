#pragma once

#include "storage/compaction/tables.h"
#include "tree/key.h"

// A compaction needs room for a copy of all that it drags along. RocksDB cuts tables so that this is little,
// but version 7.8 cuts only at keys, not among range deletes. So one small table can span the store. It is
// split by merging fences into it: deletes of keys that can't exist.
namespace larch::storage {

using Fences = std::vector<std::string>;  // In order.

bool is_fence(std::string_view key);

// For each table of `level` that reaches into `span`, and whose compaction takes over `most_bytes`.
std::vector<Fences> fences_for_wide_tables(const Levels& levels, size_t level, const Span& span,
                                           uint64_t most_bytes);

}  // namespace larch::storage
