#include "state/lost_numbers.h"

#include <algorithm>

#include "state/tables.h"

namespace larch::state {
namespace {

constexpr uint64_t kFencesPerSecond = 4 * kFencesSkippedEachTerm;
constexpr uint64_t kFencesSkippedWithoutAClock = uint64_t{1} << 40;
constexpr uint64_t kFencesPerSessionId = 64;  // So about a million ids for each second.

void use_numbers_through(Tables& tables, Fence last) {
  tables.locks->use_fences_through(last);
  tables.sessions.use_ids_through(SessionId{tables.locks->last_fence().value / kFencesPerSessionId});
}

}  // namespace

Fence fence_beyond(std::chrono::sys_seconds time) {
  constexpr std::chrono::sys_days kEpoch = std::chrono::year(2020) / 1 / 1;
  return {static_cast<uint64_t>(std::max<int64_t>((time - kEpoch).count(), 0)) * kFencesPerSecond};
}

void skip_lost_numbers(Tables& tables, Fence least) {
  const Fence last = tables.locks->last_fence();
  use_numbers_through(tables, least > last ? least : last + kFencesSkippedWithoutAClock);
}

void skip_numbers_of_earlier_restores(Tables& tables, const Entry& entry) {
  for (const Input& input : entry.inputs) {
    const auto* stamp = std::get_if<Stamp>(std::get_if<Note>(&input.what));
    if (stamp == nullptr) continue;
    const std::chrono::sys_seconds date(std::chrono::floor<std::chrono::seconds>(stamp->time));
    use_numbers_through(tables, fence_beyond(date));
  }
}

}  // namespace larch::state
