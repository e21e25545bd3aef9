#pragma once

#include <deque>
#include <optional>

#include "state/machine.h"
#include "tree/provenance.h"

namespace larch::server {

// Chooses the fencing numbers of grants that are told before they apply. Each must be above all that earlier
// inputs may yet take, and below all that a later leader gives.
class Fences {
 public:
  // For the very next input, which must be a state::Fenced. None, if the log is too far ahead of the state.
  std::optional<Fence> reserve();
  void on_logged(InputNumber input, const Command& command);
  void on_applied(InputNumber last_applied, const state::Outcome& outcome);

 private:
  std::deque<InputNumber> unapplied_locks_;  // Once for each number that the input may take.
  Fence last_applied_;
  uint64_t waits_ = 0;
  Fence last_reserved_;
};

}  // namespace larch::server
