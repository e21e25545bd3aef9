#pragma once

#include <condition_variable>
#include <memory>
#include <thread>

#include "base/threads/mutex.h"
#include "state/store.h"

namespace larch::storage {

// Writes one large batch to the store below on a thread of its own, while the caller prepares the next.
// Readers can't tell: a get looks in that batch first, and a cursor that overlaps it waits for it.
class WriteBehind final : public state::Store {
 public:
  // Batches of fewer changes than `least_changes` are not worth the hand-off, unless they have a kill,
  // for which the store must seek.
  explicit WriteBehind(state::Store& below, size_t least_changes = 8);
  ~WriteBehind() override;

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;
  void write(const state::Changes& changes) override { take(state::Changes(changes)); }
  void take(state::Changes&& changes) override;
  state::Bookmark bookmark() override;
  Index durable_index() override { return below_.durable_index(); }
  void start_flush() override;
  std::shared_ptr<Reader> pin(state::Grip grip) override;
  size_t room_for_views() const override { return below_.room_for_views(); }
  std::vector<std::string> landmarks() override { return below_.landmarks(); }
  std::unique_ptr<Cursor> scout(Span span) override;

 private:
  using Batch = std::shared_ptr<const state::Changes>;

  Batch pending();
  void wait_for(const Batch& batch);
  void keep_writing(const std::stop_token& stop);

  state::Store& below_;
  const size_t least_changes_;
  Mutex mutex_;
  Batch pending_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable_any arrived_;
  std::condition_variable written_;
  std::jthread writer_;
};

}  // namespace larch::storage
