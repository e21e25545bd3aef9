#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "state/merged_reader.h"
#include "state/store.h"

namespace larch::state {

// The committed tree, for other threads: the store, with the running merges laid over it. Each get and each
// cursor is of one instant. Only those in a merge's destination ever wait for a write.
class LiveTree final : public Reader {
 public:
  LiveTree(Store& store, std::vector<RunningMerge> merges);

  // The applying thread's call. `merges` are those that run after these changes; none if they are as before.
  void write(const Changes& changes, std::optional<std::vector<RunningMerge>> merges);

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override { return cursor(std::move(span), store_); }
  // The same, by the cursors of another reader of that store.
  std::unique_ptr<Cursor> cursor(Span span, Reader& store);
  std::vector<RunningMerge> merges();

 private:
  bool is_watched(const Span& span) const;
  void watch(const std::vector<RunningMerge>& some, const std::vector<RunningMerge>& more);

  Store& store_;
  // Keeps writes from between the openings of a destination's cursor, its source's and its marks'.
  std::mutex write_mutex_;
  std::vector<RunningMerge> merges_;  // Changed under that mutex.

  // The destinations of those merges, and of any that the write in progress starts.
  mutable std::mutex watched_mutex_;
  std::vector<Key> watched_;
  std::atomic<uint64_t> version_ = 0;  // Rises when they change. Even while there are none.
};

}  // namespace larch::state
