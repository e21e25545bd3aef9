#pragma once

#include <deque>

#include "server/applied_sessions.h"
#include "server/coherence/range_leases.h"
#include "server/coherence/write_history.h"
#include "server/host.h"
#include "server/reads/answer_window.h"
#include "server/reads/page_queue.h"
#include "server/transactions/claims.h"
#include "server/transactions/uncommitted_values.h"

namespace larch::server {

// A leader's reads. They skip the log: each runs on the store, and is answered only once this server's lease
// reaches beyond the moment when it had run, and if the session still holds its own. So a leader whose leases
// have all ended by the time that it hears of them answers too, only later.
class ReadService {
 public:
  struct Parts {
    const consensus::Raft& raft;
    Host& host;
    const AppliedSessions& sessions;
    const Options& options;
    Counters& counters;
    Attachments& attachments;
    RangeLeases& leases;
    Proposer& proposer;
    WriteHistory& history;
    Claims& claims;
    UncommittedValues& uncommitted;
  };
  explicit ReadService(const Parts& parts) : parts_(parts) {}

  void submit(AttachmentId attachment, wire::Reads&& reads);
  void on_turn(Claims::Turn&& turn);
  void on_read(ReadJobPtr job);
  void mend_holes(Instant now, AttachmentId attachment);
  void allow_fills(bool allowed) { fills_allowed_ = allowed; }
  void poll(Instant now, Index applied);
  AnswerWindow& window() { return window_; }
  size_t outstanding() const { return outstanding_; }

 private:
  struct Finished {
    ReadJobPtr job;
    Index awaited;
    Instant seen_at = kNever;  // By the first poll after it had run.
  };

  struct Parked {
    ReadJobPtr job;
    InputNumber awaited_input;
  };

  ReadJobPtr admit(AttachmentId attachment, wire::Reads&& reads);
  bool could_miss_logged_write(const wire::Reads& reads) const;
  void line_up(ReadJobPtr job);
  bool is_confirmed(const Finished& finished) const;
  void answer_finished(Instant now, Index applied);
  void start_jobs();
  bool is_large_and_out_of_turn(const ReadJob& job) const;
  ReadJobPtr anew(ReadJob& job);
  void end_slow_turn(const ReadJob& job);
  void answer(Instant now, ReadJob& job);
  bool grant(const ReadJob& job, wire::Fill& fill, bool in_pieces);
  bool may_lease(AttachmentId attachment) const;
  void refuse(AttachmentId attachment, const wire::Reads& reads, Status status);

  const Parts parts_;
  PageQueue pages_{parts_.attachments, parts_.options};
  std::deque<Parked> parked_;
  std::deque<ReadJobPtr> arrived_;
  // Reads across many of a purge's kills run one at a time, or they would take every reading thread.
  std::deque<ReadJobPtr> across_purge_;
  bool has_slow_job_ = false;
  std::deque<Finished> finished_;
  AnswerWindow window_{parts_.raft, parts_.proposer, parts_.options.answer_window};
  size_t outstanding_ = 0;
  size_t outstanding_bytes_ = 0;
  bool fills_allowed_ = true;
};

}  // namespace larch::server
