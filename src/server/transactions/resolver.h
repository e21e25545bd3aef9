#pragma once

#include <deque>

#include "server/leader/submission.h"
#include "server/transactions/lock_history.h"
#include "server/transactions/overlaps.h"
#include "server/transactions/read_checks.h"
#include "server/transactions/recent_values.h"

namespace larch::server {

// Decides whether what a transaction read is still true at its place in the log, and puts the verdict in the
// request, so that no replica reads it again.
class Resolver {
 public:
  Resolver(const Proposer& proposer, ReadChecks& reads, LockHistory& locks, Overlaps& overlaps,
           const Options& options, Counters& counters)
      : proposer_(proposer),
        reads_(reads),
        locks_(locks),
        overlaps_(overlaps),
        options_(options),
        counters_(counters) {}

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
  };

  void check_guesses(Instant now, Submission& submission);
  bool take_still_busy(SessionId session, Commit& commit);  // Whether they are.
  bool is_late(const Commit& commit) const;
  void refuse(Submission& submission, Refusal refusal);

  const Proposer& proposer_;
  ReadChecks& reads_;
  LockHistory& locks_;
  Overlaps& overlaps_;
  const Options& options_;
  Counters& counters_;
  RecentValues values_;
  std::deque<Tentative> tentative_;
};

}  // namespace larch::server
