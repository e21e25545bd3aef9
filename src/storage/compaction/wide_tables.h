#pragma once

#include <rocksdb/metadata.h>

#include <string>
#include <string_view>
#include <vector>

#include "tree/key.h"

// A table's compaction drags along all that it overlaps in the next level, and needs room for a copy of that.
// RocksDB cuts tables so that this is little, but version 7.8 cuts only at keys, not among range deletes. So
// one small table can span the store. It is split by merging fences into it: deletes of keys that can't
// exist.
namespace larch::storage {

bool is_fence(std::string_view key);

// By a table of `level` with these bounds.
uint64_t bytes_dragged(const rocksdb::ColumnFamilyMetaData& store, int level, const std::string& first,
                       const std::string& last);

// In order, for the tables of `level` that reach into `span` and whose compaction takes over `most_bytes`.
std::vector<std::vector<std::string>> fences_for_wide_tables(const rocksdb::ColumnFamilyMetaData& store,
                                                             int level, const Span& span,
                                                             uint64_t most_bytes);

}  // namespace larch::storage
