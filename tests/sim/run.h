#pragma once

#include "sim/timeline.h"

namespace larch::sim {

struct Verdict {
  std::string failure;  // Empty if every promise was kept.
  uint64_t fingerprint = 0;
  Time length{};
  Tallies tallies;
};

// Draws a deployment and a mix of faults, runs them, heals, and audits.
Verdict run_seed(uint64_t seed, bool tracing = false);

}  // namespace larch::sim
