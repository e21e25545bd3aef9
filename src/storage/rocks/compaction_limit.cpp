#include "storage/rocks/compaction_limit.h"

#include <filesystem>

namespace larch::storage {
namespace {

constexpr uint64_t kNoLimit = uint64_t{1} << 62;

}  // namespace

void CompactionLimit::run_singly(bool singly) {
  const MutexLock lock(mutex_);
  runs_singly_ = singly;
  limit_threads();
}

void CompactionLimit::halt(bool halts) {
  const MutexLock lock(mutex_);
  is_halted_ = halts;
  limit_threads();
}

void CompactionLimit::limit_threads() const {
  const int usual = runs_singly_ ? 1 : -1;
  threads_->SetMaxOutstandingTask(is_halted_ ? 0 : usual);
}

void CompactionLimit::on_begun(int job, const std::vector<std::string>& inputs) {
  uint64_t bytes = 0;
  for (const std::string& table : inputs) {
    std::error_code left_to_the_compaction;
    const uint64_t size = std::filesystem::file_size(table, left_to_the_compaction);
    if (!left_to_the_compaction) bytes += size;
  }
  const MutexLock lock(mutex_);
  running_inputs_[job] = bytes;
}

void CompactionLimit::on_ended(int job) {
  const MutexLock lock(mutex_);
  running_inputs_.erase(job);
}

void CompactionLimit::set(rocksdb::DB& db, const DiskSpace& space) {
  std::shared_ptr<rocksdb::SstFileManager> tables = db.GetDBOptions().sst_file_manager;
  const MutexLock lock(mutex_);
  tables_ = std::move(tables);
  uint64_t running = 0;
  for (const auto& [job, bytes] : running_inputs_) running += bytes;
  allowed_inputs_ = space.room_for_compactions(running);
  apply();
}

void CompactionLimit::on_table_deleted() {
  const MutexLock lock(mutex_);
  if (tables_) apply();
}

// RocksDB refuses a compaction if the tables, the inputs of all compactions and the buffer would pass the
// maximum. It tries one of its own again each second. The maximum alone would fail flushes too.
void CompactionLimit::apply() const {
  tables_->SetCompactionBufferSize(kNoLimit - tables_->GetTotalSize() - allowed_inputs_);
  tables_->SetMaxAllowedSpaceUsage(kNoLimit);
}

}  // namespace larch::storage
