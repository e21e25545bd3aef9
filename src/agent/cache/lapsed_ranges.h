#pragma once

#include <string>
#include <utility>
#include <vector>

#include "agent/cache/holdings.h"

namespace larch::agent {

// A change of leader makes every range stale, and a real action would pay a round trip for each of hundreds.
// Programs tend to need them in the order in which they came. So a miss in one also asks about the next few,
// for as long as those get read. journal/failovers-under-contention.md has the figures.
class LapsedRanges {
 public:
  void before_lapse(Holdings& holdings);
  // Where the stale ranges begin that should be fetched along with that miss.
  std::vector<std::string> on_miss(Holdings& holdings, cache::Position position);
  void on_refill_read() { earn(); }

 private:
  void earn();

  std::vector<std::pair<uint64_t, std::string>> ranges_;  // When each came, and where it begins. Sorted.
  size_t credit_ = 0;
};

}  // namespace larch::agent
