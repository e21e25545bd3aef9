#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>
#include <list>

#include "base/threads/mutex.h"
#include "base/time.h"
#include "state/store.h"

namespace larch::storage {

// The runs of deleted keys that scouts have lately crossed, so that the writing thread can jump them. Gaps
// are few and lasting, and may be dropped at any write. These are many, and last only seconds, but until then
// a write takes no more from a run than the keys that it sets.
//
// A *bare* run had no deleted keys to speak of, and only ends a search before it unpacks what lies beyond. It
// goes whole once a key is set in it. Or each new record would leave a sliver between every two of its nodes.
// Invariant: a run is empty both now and after the write in progress. Any thread may call.
class Trails {
 public:
  static constexpr Duration kLeastLife = 10s;

  enum class Ground { untrodden, bare, deleted };
  // What lies between a position and `edge`, in one direction.
  struct Stretch {
    Ground ground = Ground::untrodden;
    std::string edge;
    bool operator==(const Stretch&) const = default;
  };

  // Notes what is set in a span from before a scout takes its view, and leaves that out of what it finds.
  class Watch {
   public:
    Watch(Trails& trails, Span span);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();
    void found_empty(Span run, Ground ground);

   private:
    friend class Trails;
    void note(const state::Changes& changes);

    Trails& trails_;
    const Span span_;
    absl::btree_set<std::string> set_;
  };

  // The newest `least_runs` are kept for kLeastLife, and never more than twice as many.
  explicit Trails(size_t least_runs) : least_runs_(least_runs) {}

  // A view that is taken after this call may use the runs of this edition. Zero while there are none.
  uint64_t edition() const { return any_ ? edition_.load() : 0; }
  // An edition's runs only shrink, so a cursor need not ask again within an untrodden stretch.
  Stretch ahead_of(std::string_view position, uint64_t edition) const;
  Stretch behind(std::string_view position, uint64_t edition) const;

  // These bracket each write to the store. `changes` must last until the second.
  void begin_write(Instant now, const state::Changes& changes);
  void end_write();

 private:
  struct Run {
    std::string begin;
    uint64_t edition = 0;
    Ground ground = Ground::deleted;
  };
  using Runs = absl::btree_map<std::string, Run>;  // By their ends. They never overlap.

  void add(Span span, Ground ground) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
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
