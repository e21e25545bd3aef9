#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <deque>
#include <functional>
#include <optional>
#include <thread>

#include "base/id.h"
#include "base/threads/mutex.h"
#include "base/time.h"
#include "storage/files/file.h"
#include "storage/rocks/companion.h"

namespace larch::storage {

// Sees that no restart finds a store ahead of its companion. A flush waits for that only briefly. Then it
// first makes a *fallback*: links to the store's files as they are, to which a restart goes back.
//
// Fallbacks lie beside the store, and their names sort between its own and the next store's. So 0.8.0, which
// opens the last by name and deletes the rest, goes back just as far.
class Fallbacks {
 public:
  explicit Fallbacks(Path store) : store_(std::move(store)) {}

  // Waits for any use of the last. Fallbacks that it still needs stay for the next start.
  void set_companion(Companion* companion);
  // The flushing thread's call. `durable` is where the files stand. It waits for as long as `must_wait`.
  void before_flush(rocksdb::DB& db, Index durable, const std::function<bool()>& must_wait);
  // Where a restart would go back to, or else the greatest index. It never waits.
  Index oldest() const { return {oldest_.load()}; }

 private:
  struct Fallback {
    Path folder;
    Index index;
    uint64_t needed_until = 0;  // Of Companion::kept.
    Instant made;
  };

  bool cover(rocksdb::DB& db, Index durable, uint64_t added) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void drop_needless() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void keep_dropping(const std::stop_token& stop);

  const Path store_;
  std::atomic<uint64_t> oldest_ = UINT64_MAX;
  Mutex mutex_;
  Companion* companion_ ABSL_GUARDED_BY(mutex_) = nullptr;
  std::deque<Fallback> fallbacks_ ABSL_GUARDED_BY(mutex_);
  uint64_t made_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<std::jthread> dropper_;
};

// For a closed store. Makes its oldest fallback the store `into`, unless it has none that is whole and
// reaches `log_start`. The store is then deleted, and otherwise its fallbacks are.
bool fall_back(const Path& store, Index log_start, const Path& into);
// For a closed store that a later one has replaced. Its fallbacks go too.
void delete_store(const Path& store);

}  // namespace larch::storage
