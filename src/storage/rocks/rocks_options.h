#pragma once

#include <rocksdb/options.h>

#include "storage/files/file.h"
#include "storage/files/keys.h"

namespace larch::storage {

// With less than this for each table, a store can neither keep them all open nor cache their indexes.
inline constexpr uint64_t kMemoryPerTable = 128 << 10;
inline constexpr int kMostMemtables = 8;

// Memtables, indexes, filters and cached blocks together stay within `memory_bytes`.
rocksdb::Options rocks_options(uint64_t memory_bytes);
uint64_t memtable_bytes(uint64_t memory_bytes);

// Throws Damaged if the status means that, and else std::system_error, unless it is ok.
void throw_if_failed(const rocksdb::Status& status);

}  // namespace larch::storage
