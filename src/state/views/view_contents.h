#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/threads/mutex.h"
#include "state/data/overlay.h"
#include "state/merges/merged_reader.h"

namespace larch::state {

// What one view shows. Any thread may call.
//
// A walker can't ask for a page until it has the one before. So the page that will follow is read while the
// last one travels, and kept.
class ViewContents {
 public:
  // Counts the pages that all views together may still keep.
  using Room = std::shared_ptr<std::atomic<int>>;

  // Shows the store with `pending` and then `merges` laid over it.
  ViewContents(Store& store, const Overlay& pending, Running merges, Room room);
  ViewContents(const ViewContents&) = delete;
  ViewContents& operator=(const ViewContents&) = delete;
  ~ViewContents() { take_ahead(); }

  size_t copied_bytes() const { return changed_.memory(); }
  Result answer(const Page& page);
  // Reads the page after the last one answered, if there is one and room to keep it.
  void read_ahead();

 private:
  std::optional<Result> take_ahead() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::shared_ptr<Reader> pinned_;
  Overlay changed_;
  const Running merges_;
  MergedReader merged_;
  const Room room_;
  Mutex mutex_;
  std::optional<Page> expected_ ABSL_GUARDED_BY(mutex_);
  std::optional<Result> ahead_ ABSL_GUARDED_BY(mutex_);  // The answer to `expected_`.
};

}  // namespace larch::state
