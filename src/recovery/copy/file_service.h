#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "base/threads/mutex.h"
#include "storage/checkpoint/checkpoint.h"
#include "storage/data_folder.h"
#include "wire/cluster_messages.h"

namespace larch::recovery {

inline constexpr uint64_t kMaxChunkBytes = 512 << 10;
inline constexpr size_t kFilesInPage = 4096;

// Serves copies of this server's store to a replica that is being rebuilt, and to `larch backup`.
// The caller picks the number of its `checkpoint`, so every verb is safe to repeat.
//   files_open  {checkpoint, at_least, stale}    -> {count}, or {} while it is being made, or `retry`
//   files_list  {checkpoint, from}               -> {index, files: [{name, size, checksum}]}, a page of them
//   files_read  {checkpoint, name, offset, size} -> the bytes, or `view_lost` once the checkpoint is gone
//   files_doubt {checkpoint, name}               -> checks that file here, and mends it or notes a flaw
//   files_close {checkpoint}
//   log_read    {first, last, bytes}             -> a LogPiece, encoded, or `view_lost`
class FileService {
 public:
  static constexpr size_t kMaxCheckpoints = 4;

  // A checkpoint keeps old files from being deleted, so one that nobody reads for `idle_limit` is dropped.
  // After a quarter of that, it gives way to a new one that finds no room. All are dropped before they fill
  // the disk.
  explicit FileService(storage::DataFolder& folder, Duration idle_limit = 60s);

  static bool serves(std::string_view verb) {
    return verb.starts_with("files_") || verb == "log_read" || verb == "log_date";
  }
  // Waits for the disk, so it belongs on a worker thread. Thread-safe, and never throws.
  wire::AdminReply handle(const wire::AdminCall& call);

 private:
  struct Offer;

  std::string answer(const wire::AdminCall& call);
  std::string read_log(Index first, Index last, uint64_t bytes);
  std::string open(uint64_t number, Index at_least);
  std::shared_ptr<const Offer> find(uint64_t number);
  void close(uint64_t number);
  void close_idle(Duration limit);
  void expire(const std::stop_token& stop);

  storage::DataFolder& folder_;
  const Duration idle_limit_;
  Mutex opening_;  // One checkpoint is made at a time.
  std::atomic<uint64_t> being_made_ = 0;
  std::atomic<Instant> made_by_;  // Unless the disk hangs.
  uint64_t made_ ABSL_GUARDED_BY(opening_) = 0;
  Mutex mutex_;  // Guards offers_, and each one's time of last use.
  std::map<uint64_t, std::shared_ptr<Offer>> offers_ ABSL_GUARDED_BY(mutex_);
  std::jthread expirer_;
};

}  // namespace larch::recovery
