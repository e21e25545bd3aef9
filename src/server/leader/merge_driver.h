#pragma once

#include "server/leader/proposer.h"

namespace larch::server {

// Logs the steps that copy large merges, one at a time, with pauses for the sake of other sessions.
class MergeDriver {
 public:
  MergeDriver(Proposer& proposer, const Options& options) : proposer_(proposer), options_(options) {}

  void on_applied(Instant now, bool needs_steps);
  Instant poll(Instant now, bool has_room_to_grow);

 private:
  Proposer& proposer_;
  const Options& options_;
  bool needs_steps_ = false;
  InputNumber last_step_;
  Duration pause_{};
  Instant next_step_;  // Never, until the last has applied.
};

}  // namespace larch::server
