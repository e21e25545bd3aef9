#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>
#include <list>
#include <optional>

#include "base/threads/mutex.h"
#include "base/time.h"
#include "state/store.h"

namespace larch::storage {

// The runs of deleted keys that scouts have lately crossed, so that the writing thread can jump them. Gaps
// are few and lasting, and may be dropped at any write. These are many, and last only seconds, but until then
// a write takes no more from a run than the keys that it sets.
// Invariant: a run is empty both now and after the write in progress. Any thread may call.
class Trails {
 public:
  static constexpr Duration kLeastLife = 10s;

  // Notes what is set in a span from before a scout takes its view, and leaves that out of what it finds.
  class Watch {
   public:
    Watch(Trails& trails, Span span);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();
    void found_empty(Span run);

   private:
    friend class Trails;
    void note(const state::Changes& changes);

    Trails& trails_;
    const Span span_;
    absl::btree_set<std::string> set_;
  };

  // The newest `least_runs` are kept for kLeastLife, and never more than twice as many.
  explicit Trails(size_t least_runs) : least_runs_(least_runs) {}

  // A view that is taken after this call may use the runs of this edition.
  uint64_t edition() const { return edition_; }
  bool overlap(const Span& span) const;
  std::optional<std::string> end_of_run_at(std::string_view position, uint64_t edition) const;
  std::optional<std::string> start_of_run_before(std::string_view position, uint64_t edition) const;

  // These bracket each write to the store. `changes` must last until the second.
  void begin_write(Instant now, const state::Changes& changes);
  void end_write();

 private:
  struct Run {
    std::string begin;
    uint64_t edition = 0;
  };
  using Runs = absl::btree_map<std::string, Run>;  // By their ends. They never overlap.

  void add(Span span) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static void cut(Runs& runs, const state::Changes& changes);
  Runs age() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t least_runs_;
  std::atomic<uint64_t> edition_ = 0;
  std::atomic<bool> any_ = false;
  mutable Mutex mutex_;  // Guards the rest, and what the watches have noted.
  Runs fresh_ ABSL_GUARDED_BY(mutex_);
  Runs old_ ABSL_GUARDED_BY(mutex_);
  Instant next_aging_ ABSL_GUARDED_BY(mutex_);
  std::list<Watch*> watches_ ABSL_GUARDED_BY(mutex_);
  const state::Changes* writing_ ABSL_GUARDED_BY(mutex_) = nullptr;
};

}  // namespace larch::storage
