// Finds how far apart the machines' clocks were, from the rule that no grant ends before an earlier one
// starts.
#include <algorithm>
#include <stdexcept>

#include "history.h"

namespace rig {

Alignment align_clocks(const History& history) {
  std::map<int64_t, const Call*> grants;  // The first with each number: a covered lock repeats its cover's.
  for (const Session& session : history.sessions) {
    for (const Call& call : session.calls) {
      if (call.is("lock") && call.ok() && session.gateway.empty())
        grants.emplace(std::stoll(call.answer), &call);
    }
  }

  // The first clock is ahead of the second by at least this much.
  const size_t clocks = history.clock_count();
  std::vector least_ahead(clocks, std::vector(clocks, -kForever));
  std::vector latest_start(clocks, -kForever);
  for (const auto& [fence, grant] : grants) {
    const int own = grant->session->process->clock;
    latest_start[own] = std::max(latest_start[own], grant->start);
    for (size_t other = 0; other < clocks; ++other) {
      least_ahead[other][own] = std::max(least_ahead[other][own], latest_start[other] - grant->end);
    }
  }

  Alignment alignment;
  for (size_t clock = 0; clock < clocks; ++clock) {
    alignment.ahead.push_back((least_ahead[clock][0] - least_ahead[0][clock]) / 2);
  }
  for (size_t one = 0; one < clocks; ++one) {
    for (size_t other = 0; other < clocks; ++other) {
      const Time doubt = alignment.ahead[one] - alignment.ahead[other] - least_ahead[one][other];
      if (one != other) alignment.doubt = std::max(alignment.doubt, doubt);
    }
  }
  if (alignment.doubt > kSecond)
    throw std::runtime_error("the machines' grants don't interleave enough to align their clocks");
  return alignment;
}

}  // namespace rig
