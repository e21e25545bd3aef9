#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/threads/mutex.h"
#include "state/merges/merged_reader.h"
#include "state/store.h"

namespace larch::state {

// The committed tree, for other threads: the store, with the running merges and kills laid over it. Each get
// and each cursor is of one instant. Only those in a merge's destination or a kill ever wait for a write.
class LiveTree final : public Reader {
 public:
  LiveTree(Store& store, Running running);

  // The applying thread's call. `running` is what runs after these changes; none if it is as before.
  void write(Changes&& changes, std::optional<Running> running);

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override { return cursor(std::move(span), store_, SIZE_MAX); }
  // The same, by the cursors of another reader of that store, and with that limit of Running's.
  std::unique_ptr<Cursor> cursor(Span span, Reader& store, size_t most_kills_passed);
  std::vector<RunningMerge> merges();

 private:
  bool has_running() const {
    write_mutex_.assume_held();  // Only the writer asks.
    return !running_.empty();
  }
  bool is_watched(const Span& span) const;
  void watch(const Running& some, const Running& more);

  Store& store_;
  // Keeps writes from between the openings of a destination's cursor, its source's and its marks'.
  Mutex write_mutex_;
  Running running_ ABSL_GUARDED_BY(write_mutex_);

  // Where those change the tree, and any that the write in progress starts.
  mutable Mutex watched_mutex_;
  std::vector<Span> watched_ ABSL_GUARDED_BY(watched_mutex_);
  std::atomic<uint64_t> version_ = 0;  // Rises when they change. Even while there are none.
};

}  // namespace larch::state
