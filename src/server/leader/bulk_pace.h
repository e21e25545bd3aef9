#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/id.h"
#include "base/time.h"
#include "wire/grain.h"

namespace larch::server {

// Tells batch jobs from people, by how much each session has lately written. While people write, it finds how
// much of the jobs' work may be on its way without keeping the store from them for more than a few
// milliseconds. See journal/batch-jobs.md.
class BulkPace {
 public:
  // For each request that writes, as it arrives. True if its session is a job.
  bool on_request(Instant now, SessionId session, size_t work);
  void on_passed(Instant now, SessionId session, size_t work);  // To the rest of the leader.
  // `took` is how long the store was busy with some entries.
  void on_applied(Instant now, Duration took);
  void poll(Instant now, bool followers_lag);

  bool is_holding_back() const { return window_ != kUnlimited || followers_lag_; }
  // `unapplied` is the work that jobs have on its way.
  bool is_open(Instant now, size_t unapplied) const;
  Instant next_opening(Instant now) const;  // kNever, if only applying can open it.
  wire::Grain grain_for(SessionId session) const;

 private:
  static constexpr size_t kUnlimited = SIZE_MAX;

  struct Sender {
    Instant paid_until;
    bool is_job = false;
  };

  // The last request that may have kept the store busy.
  struct Suspect {
    SessionId session;
    size_t work = 0;
    Instant passed = Instant::min();
  };

  absl::flat_hash_map<SessionId, Sender> senders_;
  Instant next_sweep_;
  Instant person_wrote_ = Instant::min();
  Suspect suspect_;
  size_t window_ = kUnlimited;
  Instant rests_until_ = Instant::min();
  bool followers_lag_ = false;
  Instant next_trickle_ = Instant::min();
};

}  // namespace larch::server
