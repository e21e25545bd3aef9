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

void skip_lost_numbers(Tables& tables, std::chrono::sys_seconds forced_at) {
  if (tables.ledger.format() >= kFormat8) return tables.sessions.await_date();
  const Fence least = fence_beyond(forced_at);
  const Fence last = tables.locks->last_fence();
  use_numbers_through(tables, least > last ? least : last + kFencesSkippedWithoutAClock);
}

void date_numbers(Tables& tables, const Entry& entry) {
  if (!tables.sessions.awaits_date()) return;
  std::optional<Fence> dated;
  for (const Input& input : entry.inputs) {
    if (const auto* stamp = std::get_if<Stamp>(std::get_if<Note>(&input.what))) {
      const std::chrono::sys_seconds date(std::chrono::floor<std::chrono::seconds>(stamp->time));
      dated = std::max(dated.value_or(Fence{}), fence_beyond(date));
    }
  }
  if (!dated) return;
  // A clock is or was wrong. The sum passes what was lost, and a later epoch from this same log passes it.
  const Fence last = tables.locks->last_fence();
  const bool is_behind = *dated < last && tables.sessions.has_only_that_date();
  use_numbers_through(tables,
                      is_behind ? last + std::max(dated->value, kFencesSkippedWithoutAClock) : *dated);
}

}  // namespace larch::state
