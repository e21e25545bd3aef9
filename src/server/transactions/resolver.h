#pragma once

#include <deque>

#include "server/leader/submission.h"
#include "server/transactions/write_window.h"

namespace larch::server {

// Decides whether what a transaction read is still true at its place in the log, and puts the verdict in the
// request, so that no replica reads it again.
class Resolver {
 public:
  Resolver(const Proposer& proposer, const Options& options, Counters& counters)
      : proposer_(proposer), counters_(counters), window_(options.write_window) {}

  // For every request, as it arrives. One that has lost already then waits for no recall and no claim.
  void on_arrival(Submission& submission);
  // For every input of a session, just before it is logged and just after.
  void decide(Submission& submission);
  void on_logged(InputNumber input, const Submission& submission);

 private:
  void check(Submission& submission);
  void refuse(Submission& submission, Refusal refusal);
  bool has_room_for_proof();

  const Proposer& proposer_;
  Counters& counters_;
  WriteWindow window_;
  std::deque<std::pair<InputNumber, size_t>> proofs_;  // The sizes of those left to the state machine.
  size_t proof_bytes_ = 0;
};

}  // namespace larch::server
