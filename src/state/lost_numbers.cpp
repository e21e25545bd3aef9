#include "state/lost_numbers.h"

#include <algorithm>

#include "state/tables.h"

namespace larch::state {
namespace {

constexpr uint64_t kFencesPerSecond = 4 * kFencesSkippedEachTerm;
constexpr uint64_t kFencesSkippedWithoutAClock = uint64_t{1} << 40;
constexpr uint64_t kFencesPerSessionId = 64;  // So about a million ids for each second.

}  // namespace

Fence fence_beyond(std::chrono::sys_seconds time) {
  constexpr std::chrono::sys_days kEpoch = std::chrono::year(2020) / 1 / 1;
  return {static_cast<uint64_t>(std::max<int64_t>((time - kEpoch).count(), 0)) * kFencesPerSecond};
}

void skip_lost_numbers(Tables& tables, Fence least) {
  const Fence last = tables.locks->last_fence();
  tables.locks->use_fences_through(least > last ? least : last + kFencesSkippedWithoutAClock);
  tables.sessions.use_ids_through(SessionId{tables.locks->last_fence().value / kFencesPerSessionId});
}

}  // namespace larch::state
