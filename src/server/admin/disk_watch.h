#pragma once

#include "base/id.h"
#include "base/time.h"

namespace larch::server {

// Notices that a leader's disk has become far slower than its followers'. They commit without it, so its log
// holds nothing up. But its store is on that disk, and every call waits for the store's reads.
class DiskWatch {
 public:
  struct Log {
    Index last;
    Index synced;
    Index committed;
    size_t backlog_bytes = 0;
  };

  // While leading. True if it is time to hand over.
  bool poll(Instant now, const Log& log);
  void on_new_term() { run_ = {}; }

 private:
  // One entry after another is timed, to its commit and to our own sync.
  struct Timed {
    Index index;
    Instant began;
    Instant late_at;  // If it is not synced by then.
    bool committed = false;
  };
  // Of late entries in a row.
  struct Run {
    Timed timed;
    Index last_seen;
    Instant began = kNever;
  };

  Run run_;
  Instant rests_until_ = Instant::min();
};

}  // namespace larch::server
