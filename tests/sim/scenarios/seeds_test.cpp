#include <gtest/gtest.h>

#include "base/log.h"
#include "sim/run.h"

namespace larch::sim {
namespace {

// tests/sim/test_simulator.py runs many more, but not under the sanitizers.
TEST(RandomFaults, BreakNoPromiseAndReplayExactly) {
  log::set_level(log::Level::error);
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const Verdict verdict = run_seed(seed);
    EXPECT_EQ(verdict.failure, "") << "replay with: larch_sim --trace --seed " << seed;
    EXPECT_EQ(run_seed(seed).fingerprint, verdict.fingerprint) << "seed " << seed;
  }
}

}  // namespace
}  // namespace larch::sim
