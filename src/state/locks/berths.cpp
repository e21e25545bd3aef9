#include "state/locks/berths.h"

#include "base/check.h"

namespace larch::state {

Berths::Berths(Ledger& ledger, Shares& shares, LockTree& tree, Waits& waits, const LockRows& rows)
    : ledger_(ledger), tree_(tree), waits_(waits), load_(shares) {
  for (const auto& [session, row] : rows.berths) insert(session, row);
}

void Berths::add(SessionId session, BerthRow row) {
  ledger_.insert(Table::berths, session, row);
  insert(session, std::move(row));
}

void Berths::insert(SessionId session, BerthRow row) {
  const auto [place, is_new] = all_.try_emplace(session, Berth{std::move(row), session});
  LARCH_CHECK(is_new);
  const Berth& berth = place->second;
  for (const Key& name : berth.names) {
    LockNode& node = tree_.want(name.bytes);
    node.queue->berths_here.emplace(berth.ticket, &berth);
    for (LockNode* at = node.parent; !at->is_root(); at = at->parent)
      at->queue->berths_below.insert(berth.ticket);
    load_.add(session, LockLoad::of(name.bytes));
  }
}

void Berths::end(SessionId session) {
  const Berth* berth = of(session);
  if (berth == nullptr) return;
  for (const Key& name : berth->names) {
    LockNode& node = *tree_.find(name.bytes).node;
    for (LockNode* at = &node; !at->is_root(); at = at->parent) {
      at->queue->berths_here.erase(berth->ticket);
      at->queue->berths_below.erase(berth->ticket);
      waits_.wake_at(*at);
    }
    LockTree::stop_wanting(node);
    load_.remove(session, LockLoad::of(name.bytes));
  }
  ledger_.erase(Table::berths, session);
  all_.erase(session);
}

const Berth* Berths::of(SessionId session) const {
  const auto found = all_.find(session);
  return found == all_.end() ? nullptr : &found->second;
}

}  // namespace larch::state
