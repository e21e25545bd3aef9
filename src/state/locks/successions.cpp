#include "state/locks/successions.h"

#include <algorithm>

namespace larch::state {
namespace {

std::optional<Waiter> waiter_behind(const Tables& tables, const Wait& heir) {
  const Wait* next = tables.locks.index().behind(heir);
  if (next == nullptr) return std::nullopt;
  const auto& waiting = tables.sessions.at(next->session).progress.waiting;
  return Waiter{waiting->attachment, waiting->route};
}

Succession succession_of(const Tables& tables, SessionId id) {
  const ByModeAndName<Hold>& holds = tables.locks.index().holds_of(id);
  if (holds[LockMode::exclusive].empty() || holds.size() > kMostHoldsWithHeirs) return {id};
  if (tables.locks.freed().contains(id)) return {id};
  const Session::Progress& holder = tables.sessions.at(id).progress;
  // A doomed holder's unlock will be refused.
  if (holder.waiting || holder.phase == Phase::doomed) return {id};

  Succession succession{id, holder.used + 1, holds.size() == 1};
  for (const auto& [name, hold] : holds[LockMode::exclusive]) {
    const Wait* wait = tables.locks.index().heir_to(name);
    if (wait == nullptr || !tables.locks.can_grant_early(*wait)) continue;
    const Session::Progress& heir = tables.sessions.at(wait->session).progress;
    const ClusterTime until =
        std::min({holder.deadline, heir.deadline, wait->deadline.value_or(heir.deadline)});
    succession.heirs.push_back({Key{name}, wait->session, heir.used + 1, heir.waiting->attachment,
                                heir.waiting->route, until - tables.now, waiter_behind(tables, *wait)});
  }
  return succession;
}

}  // namespace

std::vector<Succession> take_successions(Tables& tables) {
  const std::vector<SessionId> touched = tables.locks.take_touched();
  std::vector<Succession> all;
  if (tables.ledger.format() < kFormatWithHandovers || tables.locks.index().waits().empty()) return all;
  all.reserve(touched.size());
  for (const SessionId id : touched) all.push_back(succession_of(tables, id));
  return all;
}

}  // namespace larch::state
