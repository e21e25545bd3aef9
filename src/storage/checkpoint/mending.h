#pragma once

#include <optional>
#include <string>

#include "base/id.h"
#include "storage/files/file.h"

// What a crash may have left to do before a store can open.
namespace larch::storage {

// By the MANIFEST beside it, also while the store is open. None if the table is too new, or has been
// replaced.
std::optional<std::string> checksum_in_manifest(const Path& table);

// Reads that much of an open store's MANIFEST, and throws Damaged unless it is all whole records.
void check_manifest(const Path& manifest, uint64_t bytes);

// Those that a closed store's MANIFEST doesn't name. RocksDB would do it, but only after writing a new one.
// Deletes none if the MANIFEST is torn.
void delete_unused_tables(const Path& store);

// A power cut may leave any of the unsynced sectors at the end of a closed store's MANIFEST unwritten, which
// RocksDB takes for damage. This cuts the file before its first bad record, provided that the store then has
// all its tables and reaches `log_start`, so that the log holds all the rest. Otherwise it throws Damaged,
// and changes nothing. `scratch` names a folder that it may make and fill.
void cut_torn_manifest(const Path& store, Index log_start, const Path& scratch);

}  // namespace larch::storage
