#include "state/locks/successions.h"

#include <algorithm>

#include "state/locks/lock_table.h"

namespace larch::state {
namespace {

std::optional<Waiter> waiter_behind(const Tables& tables, const Wait& heir) {
  const Spot* next = heir.standing.front().link.next;
  if (next == nullptr) return std::nullopt;
  const auto& waiting = tables.sessions.at(next->wait->id.session).progress.waiting;
  return Waiter{waiting->attachment, waiting->route};
}

Succession succession_of(const Tables& tables, const LockTable& locks, SessionId id) {
  const Holder* held = locks.holds().of(id);
  if (held == nullptr || held->load.names > kMostHoldsWithHeirs) return {id};
  const Session::Progress& holder = tables.sessions.at(id).progress;
  // A doomed holder's unlock will be refused.
  if (holder.waiting || holder.phase == Phase::doomed) return {id};

  Succession succession{id, holder.used + 1, held->load.names == 1};
  for (const Stake& hold : held->holds) {
    const Wait* wait = locks.heir_to(hold);
    // An early grant can't warn.
    if (wait == nullptr || wait->is_doubted || locks.holds().warns(wait->mode, wait->names.front().bytes))
      continue;
    const Session::Progress& heir = tables.sessions.at(wait->id.session).progress;
    const ClusterTime until =
        std::min({holder.deadline, heir.deadline, wait->deadline.value_or(heir.deadline)});
    succession.heirs.push_back({wait->names.front(), wait->id.session, heir.used + 1,
                                heir.waiting->attachment, heir.waiting->route, until - tables.now,
                                waiter_behind(tables, *wait)});
  }
  return succession;
}

}  // namespace

std::vector<Succession> take_successions(const Tables& tables, LockTable& locks) {
  std::vector<Succession> all;
  for (const SessionId id : locks.take_touched()) all.push_back(succession_of(tables, locks, id));
  return all;
}

}  // namespace larch::state
