#pragma once

#include <rocksdb/file_system.h>

namespace larch::storage {

// The machine's, but a file that is under a key (see cipher.h) goes through File.
std::shared_ptr<rocksdb::FileSystem> encrypting_file_system();

}  // namespace larch::storage
