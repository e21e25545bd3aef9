#pragma once

#include <atomic>
#include <optional>

#include "base/pause_watch.h"
#include "base/threads/mutex.h"
#include "client/copies.h"

namespace larch::client {

// A client's copies, for its loop and for threads that read them without the driver's guard. Those can't
// afford to hold signals back, so a handler may keep one here for good. Nobody waits long for it: a copy is
// never needed, and the agent answers meanwhile.
class SharedCopies {
 public:
  explicit SharedCopies(size_t max_bytes) : max_bytes_(max_bytes), copies_(max_bytes) {}

  // For any thread. Answers only before `until`, by the real clock.
  std::optional<Result> answer_until(Instant until, const Read& read, const Floor* floor = nullptr);
  Progress progress();
  Vintage newest_vintage();
  LogPoint restamp_until(Instant until, const Provenance& provenance);

  // For the core. As in Copies.
  void reset(cache::LeaseTable table);
  void set_rights(RightsMark rights);
  size_t largest_wanted() const { return largest_wanted_; }
  void add(Instant now, wire::Copy&& copy);
  void on_pause(Instant now);
  std::optional<Result> answer(Instant now, const Read& read, const Floor* floor = nullptr);
  bool is_for_this_agent(const Floor& floor) const { return floor.table == tables_; }
  LogPoint restamp(Instant now, const Provenance& provenance);
  uint64_t take_hits();

 private:
  using Hold = std::unique_lock<std::mutex>;
  Hold try_hold();
  Hold catch_up();  // The same, but first does what the core could not.

  const size_t max_bytes_;
  Mutex mutex_;
  Copies copies_ ABSL_GUARDED_BY(mutex_);
  uint32_t table_ ABSL_GUARDED_BY(mutex_) = 0;  // As Floor::table.
  PauseWatch pauses_ ABSL_GUARDED_BY(mutex_);   // The core's own may not have looked yet.
  std::atomic<bool> stuck_ = false;             // The last wait for the mutex failed, so the next is no wait.
  std::atomic<bool> behind_ = false;  // The next three are yet to reach the copies, so none may answer.

  // Only the core touches these.
  std::optional<cache::LeaseTable> next_table_;
  std::optional<RightsMark> next_rights_;
  std::optional<Instant> paused_at_;
  size_t largest_wanted_ = 0;
  uint32_t tables_ = 0;
};

}  // namespace larch::client
