#pragma once

#include <rocksdb/db.h>
#include <rocksdb/options.h>

#include <atomic>

namespace larch::storage {

// Has a table compacted away early if it is nearly all deleted keys, as a queue or the state's journal leaves
// them. That rewrites everything below its range of keys, so a few deletes must not drag a wide table along.
void compact_spent_tables(rocksdb::Options& options);

// Compaction never returns to keys that are no longer written, so the scraps that kills leave of their tables
// would stay for ever, each with a descriptor. This rewrites every long run of them as one.
void join_small_tables(rocksdb::DB& db, uint64_t full_table_bytes, const std::atomic<bool>& closing);

}  // namespace larch::storage
