#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "base/threads/mutex.h"
#include "storage/files/file_age.h"
#include "storage/log/log_index.h"
#include "storage/log/segment.h"

namespace larch::storage {

// The segments that Raft is done with, kept for servers that have been away. A file's name says what it
// holds, so a start reads none, and each costs about a hundred bytes of memory and no descriptor. This server
// never needs them itself, so there may be gaps, and one that has rotted is just dropped. Thread-safe.
class KeptLog {
 public:
  // A day away, and the time to notice and to catch up.
  static constexpr Duration kLongest = 30h;

  KeptLog(Path folder, Spare& spare);
  static void delete_all_in(const Path& folder);

  // Takes over the segment's file.
  void add(const Passed& passed, uint64_t bytes);
  // Drops the oldest, until the rest are young enough and fit. See Spare::retire for `most_reused`.
  void trim(uint64_t most_bytes, size_t most_reused, Instant now = BootClock::now());
  uint64_t bytes() const { return bytes_; }
  Duration age();  // Of the oldest.
  uint64_t rotten() const { return rotten_; }

  std::optional<Passed> find(Index index);
  // From `first` to `last` or the segment's end, and about `most_bytes`. None if it is gone or has rotted.
  // The segment may also still be Raft's.
  std::vector<consensus::Entry> read(const Passed& passed, Index first, Index last, uint64_t most_bytes);

 private:
  struct Kept {
    Passed passed;
    uint64_t bytes = 0;
    FileAge age;
  };
  struct Opened;

  Path path_of(const Passed& passed) const;
  std::shared_ptr<const Opened> open(const Passed& passed);
  void drop(const std::deque<Kept>::iterator& kept, size_t most_reused) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Path folder_;
  Spare& spare_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> rotten_ = 0;
  Mutex mutex_;                                                               // Never held across I/O.
  std::deque<Kept> kept_ ABSL_GUARDED_BY(mutex_);                             // Oldest first.
  std::deque<std::shared_ptr<const Opened>> opened_ ABSL_GUARDED_BY(mutex_);  // The last few.
};

}  // namespace larch::storage
