#pragma once

#include <memory>

namespace rocksdb {
class MemTableRepFactory;
}

namespace larch::storage {

// Has RocksDB keep each memtable in an EntryTree. It needs the bytewise comparator and no prefix extractor.
std::shared_ptr<rocksdb::MemTableRepFactory> entry_tree_memtables();

}  // namespace larch::storage
