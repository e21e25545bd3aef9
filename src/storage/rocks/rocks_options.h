#pragma once

#include <rocksdb/options.h>

#include "storage/files/file.h"

namespace larch::storage {

// The key of the bookmark, which every write replaces. It sorts below all_keys().
inline constexpr std::string_view kBookmarkKey{"\0\0bookmark", 10};

// Memtables, indexes, filters and cached blocks together stay within `memory_bytes`.
rocksdb::Options rocks_options(uint64_t memory_bytes);
uint64_t memtable_bytes(uint64_t memory_bytes);

// Throws Damaged if the status means that, and else std::system_error, unless it is ok.
void throw_if_failed(const rocksdb::Status& status);

}  // namespace larch::storage
