#pragma once

#include <rocksdb/env.h>

namespace larch::storage {

// RocksDB's usual environment, except that an I/O error stops the process before RocksDB sees it:
// version 7.8 can lose keys in a compaction, or hang, when it tries to carry on.
rocksdb::Env& stopping_environment();

}  // namespace larch::storage
