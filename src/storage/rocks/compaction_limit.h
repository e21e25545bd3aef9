#pragma once

#include <rocksdb/concurrent_task_limiter.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_manager.h>

#include <map>
#include <memory>

#include "base/threads/mutex.h"
#include "storage/files/disk_space.h"

namespace larch::storage {

// Has RocksDB refuse any compaction that DiskSpace finds no room for. Any thread may call.
class CompactionLimit {
 public:
  // None runs before the first run_singly(), which must follow the first set().
  void add_to(rocksdb::Options& options) const { options.compaction_thread_limiter = threads_; }
  void run_singly(bool singly);
  void halt(bool halts);  // RocksDB's own.
  bool is_halted() const { return is_halted_; }

  // Each of these two must be followed by set().
  void on_begun(int job, const std::vector<std::string>& inputs);
  void on_ended(int job);
  void set(rocksdb::DB& db, const DiskSpace& space);
  // Else the next compaction could take the size of the last one's inputs on top of its room.
  void on_table_deleted();

 private:
  void limit_threads() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void apply() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::shared_ptr<rocksdb::ConcurrentTaskLimiter> threads_{
      rocksdb::NewConcurrentTaskLimiter("compactions", 0)};
  std::atomic<bool> is_halted_ = false;
  Mutex mutex_;  // Guards the rest, so that the last total to be read is the last to be used.
  std::shared_ptr<rocksdb::SstFileManager> tables_ ABSL_GUARDED_BY(mutex_);
  std::map<int, uint64_t> running_inputs_ ABSL_GUARDED_BY(mutex_);  // In bytes, by compaction.
  bool runs_singly_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t allowed_inputs_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace larch::storage
