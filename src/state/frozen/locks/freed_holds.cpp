#include "state/frozen/locks/freed_holds.h"

#include <algorithm>

#include "state/entry.h"

namespace larch::state::old {
namespace {

constexpr size_t kBytesPerUnit = 192;
constexpr size_t kStepsPerUnit = 32;

size_t cost_of(const std::string& name) { return 1 + name.size() / kBytesPerUnit; }

// Stops counting once it has passed `most`.
size_t cost_of(const ByModeAndName<Hold>& holds, size_t most) {
  size_t cost = 0;
  for (const LockMode mode : kLockModes) {
    for (auto at = holds[mode].begin(); at != holds[mode].end() && cost <= most; ++at)
      cost += cost_of(at->first);
  }
  return cost;
}

}  // namespace

FreedHolds::FreedHolds(Ledger& ledger, const Rows& rows, const LockIndex& index, Remove remove)
    : ledger_(ledger),
      index_(index),
      remove_(std::move(remove)),
      last_helped_(rows.only<Ticket>(Table::freeing_cursor)) {
  rows.for_each<SessionId, Freeing>(Table::freed_holders,
                                    [this](SessionId session, Freeing why) { remember(session, why); });
}

void FreedHolds::add(SessionId session, Freeing why, Work& work) {
  if (contains(session)) return;
  if (const size_t cost = cost_of(index_.holds_of(session), work); cost <= work) {
    work -= cost;
    while (Hold* hold = any_hold_of(session)) remove_(*hold, why);
    return;
  }
  remember(session, why);
  ledger_.insert(Table::freed_holders, session, why);
}

void FreedHolds::remove_some(Work work) {
  if (empty()) return;
  if (ledger_.format() < kFormat5) work -= work / 2 - help_waits(work / 2);
  while (work > 0 && !empty()) remove_of(in_order_.begin()->second, work);
}

FreedHolds::Work FreedHolds::help_waits(Work for_waits) {
  const Ticket before = last_helped_;
  auto next = index_.waits().upper_bound(last_helped_);
  for (; next != index_.waits().end() && for_waits > 0; ++next) {
    remove_in_way_of(next->second, for_waits);
    for_waits -= std::min(for_waits, next->second.names.size());
    last_helped_ = next->first;
  }
  if (next == index_.waits().end()) last_helped_ = {};
  if (last_helped_ != before) ledger_.put(Table::freeing_cursor, OnlyRow{}, last_helped_);
  return for_waits;
}

void FreedHolds::remove_of(SessionId session, Work& work) {
  while (work > 0 && contains(session)) remove(*any_hold_of(session), work);
}

void FreedHolds::remove_in_way_of(const Wait& wait, Work& work) {
  while (work > 0) {
    // The search may have to step over many holds of the waiter's own.
    const uint64_t steps = index_.steps();
    Hold* hold = first_in_way_of(wait);
    if (hold == nullptr) return;
    work -= std::min<size_t>(work, (index_.steps() - steps + wait.names.size()) / kStepsPerUnit);
    remove(*hold, work);
  }
}

Hold* FreedHolds::first_in_way_of(const Wait& wait) const {
  if (empty() || ledger_.format() >= kFormat5) return nullptr;
  Hold* first = nullptr;
  index_.any_holder_against(wait, [&](SessionId holder, Hold& hold) {
    if (contains(holder)) first = &hold;
    return true;
  });
  return first;
}

Hold* FreedHolds::any_hold_of(SessionId session) const {
  const ByModeAndName<Hold>& holds = index_.holds_of(session);
  for (const LockMode mode : kLockModes) {
    if (!holds[mode].empty()) return holds[mode].begin()->second.place_by_age->hold;
  }
  return nullptr;
}

void FreedHolds::remember(SessionId session, Freeing why) {
  why_[session] = why;
  in_order_.emplace(why, session);
  hold_count_ += index_.holds_of(session).size();
}

void FreedHolds::remove(Hold& hold, Work& work) {
  const SessionId session = hold.place_by_age->session;
  const Freeing why = why_.at(session);
  work -= std::min(work, cost_of(*hold.place_by_age->name));
  remove_(hold, why);
  --hold_count_;
  if (index_.holds_of(session).size() > 0) return;
  why_.erase(session);
  in_order_.erase({why, session});
  ledger_.erase(Table::freed_holders, session);
}

}  // namespace larch::state::old
