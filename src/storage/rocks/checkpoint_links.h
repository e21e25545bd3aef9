#pragma once

#include <rocksdb/db.h>

#include <map>

#include "base/threads/mutex.h"
#include "storage/files/file.h"

namespace larch::storage {

// The tables that a store's checkpoints link to, which take room after the store has replaced them. A
// checkpoint counts until its folder is deleted. Any thread may call.
class CheckpointLinks {
 public:
  void add(const Path& checkpoint);
  uint64_t bytes_of_replaced(rocksdb::DB& db);

 private:
  using Sizes = std::map<std::string, uint64_t>;  // By the tables' names.

  void forget_deleted() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::map<Path, Sizes> checkpoints_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace larch::storage
