#include "storage/rocks/checkpoint_links.h"

namespace larch::storage {

void CheckpointLinks::add(const Path& checkpoint) {
  Sizes sizes;
  for (const auto& file : std::filesystem::directory_iterator(checkpoint)) {
    if (file.path().extension() == ".sst") sizes[file.path().filename()] = file.file_size();
  }
  const MutexLock lock(mutex_);
  forget_deleted();
  checkpoints_[checkpoint] = std::move(sizes);
}

uint64_t CheckpointLinks::bytes_of_replaced(rocksdb::DB& db) {
  Sizes replaced;
  {
    const MutexLock lock(mutex_);
    forget_deleted();
    for (const auto& [folder, sizes] : checkpoints_) replaced.insert(sizes.begin(), sizes.end());
  }
  if (replaced.empty()) return 0;
  std::vector<rocksdb::LiveFileMetaData> live;
  db.GetLiveFilesMetaData(&live);
  for (const rocksdb::LiveFileMetaData& table : live) replaced.erase(table.relative_filename);
  uint64_t bytes = 0;
  for (const auto& [name, size] : replaced) bytes += size;
  return bytes;
}

void CheckpointLinks::forget_deleted() {
  std::error_code counts_as_deleted;
  std::erase_if(checkpoints_,
                [&](const auto& one) { return !std::filesystem::exists(one.first, counts_as_deleted); });
}

}  // namespace larch::storage
