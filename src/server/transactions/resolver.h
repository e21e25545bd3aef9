#pragma once

#include <deque>

#include "server/leader/submission.h"
#include "server/transactions/lock_history.h"
#include "server/transactions/overlaps.h"
#include "server/transactions/recent_values.h"

namespace larch::server {

// Decides whether what a transaction read is still true at its place in the log, and puts the verdict in the
// request, so that no replica reads it again.
class Resolver {
 public:
  Resolver(const Proposer& proposer, LockHistory& locks, Overlaps& overlaps, const Options& options,
           Counters& counters)
      : proposer_(proposer),
        locks_(locks),
        overlaps_(overlaps),
        counters_(counters),
        window_(options.write_window) {}

  // For every request, as it arrives. One that has lost already then waits for no recall and no claim.
  void on_arrival(Instant now, Submission& submission);
  // For every request, just before it is logged and just after.
  void decide(Instant now, Submission& submission);
  void on_logged(Instant now, InputNumber input, const Submission& submission);
  void on_reply(const wire::Reply& reply);

 private:
  // A request that has yet to apply, and does nothing if one of its tests fails.
  struct Tentative {
    InputNumber input;
    WriteWindow::Writer writer;
    bool is_nearly_sure = false;
  };

  void check(Submission& submission);
  bool meets_only_tentative_writes(const Reading& reading, WriteWindow::Writer reader);
  void check_assumptions(Instant now, Submission& submission);
  std::optional<Refusal> check_clock(const wire::Request& request, const ClockTest& clock);
  void refuse(Submission& submission, Refusal refusal);
  bool has_room_for_proof();

  const Proposer& proposer_;
  LockHistory& locks_;
  Overlaps& overlaps_;
  Counters& counters_;
  WriteWindow window_;
  RecentValues values_;
  std::deque<Tentative> tentative_;
  std::deque<std::pair<InputNumber, size_t>> proofs_;  // The sizes of those left to the state machine.
  size_t proof_bytes_ = 0;
};

}  // namespace larch::server
