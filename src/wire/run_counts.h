#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/fields.h"

namespace larch::wire {

// Tries of runs that ended in the same way.
struct RunCount {
  std::string outcome;
  std::string cause;
  std::string global;  // The name of the one at fault, with no subscript.
  uint64_t tries = 1;
  LARCH_FIELDS(outcome, cause, global, tries)
};

// From client to agent, with its pings. For metrics only.
struct RunCounts {
  // Further kinds lose their cause and their global, and past twice as many they are dropped.
  static constexpr size_t kMostKinds = 512;
  static constexpr size_t kLongestText = 100;

  std::vector<RunCount> counts;  // In order.
  LARCH_OPEN_FIELDS(counts)

  void add(RunCount count);
};

}  // namespace larch::wire
