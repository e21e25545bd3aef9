#pragma once

#include <rocksdb/file_system.h>
#include <rocksdb/table.h>

// A store may have more tables than the process has descriptors or memory for. So each is opened when it is
// first read, and may be closed again.
namespace larch::storage {

// The default file system, but tables keep at most an eighth of the process's descriptors. Any others are
// opened for each read, which costs a few microseconds and no trip to the disk.
std::shared_ptr<rocksdb::FileSystem> sparing_file_system();

// Tells the DamageWatch of a table that won't open, since an iterator could go on without it.
std::shared_ptr<rocksdb::TableFactory> watching_opens(std::shared_ptr<rocksdb::TableFactory> tables);

}  // namespace larch::storage
