#pragma once

#include <deque>

#include "server/leader/proposer.h"
#include "state/machine.h"

namespace larch::server {

// Logs the steps that copy large merges. Unless they are hurried, it logs one at a time, with pauses for the
// sake of other sessions.
class MergeDriver {
 public:
  MergeDriver(Proposer& proposer, const Options& options) : proposer_(proposer), options_(options) {}

  void on_applied(Instant now, const state::Outcome& outcome);
  Instant poll(Instant now, bool may_step);

 private:
  Proposer& proposer_;
  const Options& options_;
  bool needs_steps_ = false;
  bool hurried_ = false;
  std::deque<InputNumber> unapplied_;
  InputNumber last_step_;
  Duration pause_{};
  Instant next_step_;
};

}  // namespace larch::server
