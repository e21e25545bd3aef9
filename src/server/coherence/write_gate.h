#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <list>

#include "server/coherence/range_leases.h"
#include "server/coherence/write_history.h"
#include "server/leader/submission.h"
#include "server/transactions/claims.h"
#include "server/transactions/read_checks.h"

namespace larch::server {

// Keeps a write out of the log while any other agent's cache could hide it, or a claim holds it back.
// A claim may hold back a lock call too, and a commit waits until its reads can be judged.
// Only that session waits, and its later inputs stay in order behind it.
class WriteGate {
 public:
  // One poll resumes no further session after this many, so that a flood of groups leaves time for
  // heartbeats.
  static constexpr size_t kSpansPerPoll = 16'384;

  // Must log it at once, before any new range is leased.
  using OnPass = std::function<void(Instant, Submission&&)>;

  // Until `opens_at`, agents may hold leases from an earlier leader.
  WriteGate(const Attachments& attachments, RangeLeases& leases, WriteHistory& history, Claims& claims,
            ReadChecks& reads, const Options& options, Instant opens_at, OnPass on_pass)
      : attachments_(attachments),
        leases_(leases),
        history_(history),
        claims_(claims),
        reads_(reads),
        options_(options),
        on_pass_(std::move(on_pass)),
        opens_at_(opens_at) {}

  // Passes it now or later. False if it would have to wait, and there is no room to hold it.
  bool submit(Instant now, Submission&& submission);
  void open_early(Instant now) { opens_at_ = std::min(opens_at_, now); }
  bool is_open() const { return open_; }
  Instant poll(Instant now);
  bool holds(SessionId session) const { return held_.contains(session); }
  bool may_be_awaited(SessionId session) const;  // By what is here: it has a turn, and nothing here itself.
  size_t held() const { return held_count_; }
  void check(Invariants& rules) const;
  Duration take_recall_time(SessionId session);  // For the reply to its last commit.

 private:
  struct Held {
    Submission submission;
    size_t bytes = 0;
    Instant since;
  };

  // If not, the session will be woken.
  bool may_pass(Instant now, Submission& submission);
  // Returns how many spans it looked at.
  size_t resume(Instant now, SessionId session);

  const Attachments& attachments_;
  RangeLeases& leases_;
  WriteHistory& history_;
  Claims& claims_;
  ReadChecks& reads_;
  const Options& options_;
  const OnPass on_pass_;

  Instant opens_at_;
  bool open_ = false;
  std::vector<SessionId> stopped_;  // By the closed gate.
  bool retry_stopped_ = false;
  std::deque<SessionId> woken_;                            // And not yet resumed.
  absl::flat_hash_map<SessionId, Duration> recall_times_;  // Until those replies.

  absl::flat_hash_map<SessionId, std::list<Held>> held_;
  size_t held_count_ = 0;
  size_t held_bytes_ = 0;
};

}  // namespace larch::server
