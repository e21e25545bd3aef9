#include <algorithm>

#include "base/planted.h"
#include "consensus/raft_impl.h"

// An arbiter is a server whose store is lost, and which never asks for another. Its log is the second copy of
// whatever only one store has.
namespace larch::consensus {

Stored RaftImpl::held_by_stores(const Leader& leader) const {
  if (planted(Bug::arbiter_drops_early)) return {commit_, commit_};
  const auto held_by = [&](const Member& member) {
    if (member.id == self_) return verified() && delivers() ? synced() : Index{};
    const Progress& progress = leader.followers.at(member.id);
    return progress.store == StoreHealth::absent ? Index{} : progress.counted;
  };
  const Index by_two = reached_by(Enough::to_store, log_.membership(), Index{}, held_by);
  Stored stored{by_two, by_two};
  for (const Member& member : log_.membership().members) {
    if (member.is_seated() && member.has_store()) stored.by_all = std::min(stored.by_all, held_by(member));
  }
  return stored;
}

void RaftImpl::shed_log() {
  const Index settled = std::min(commit_, writes_.synced());
  if (settled < delivered_ || fetch_ != Fetch::none) return;
  Index through = std::min(stored_.by_two, settled);
  if (!short_of_space_) {
    through = std::min(log_.keeping(options_.retained_bytes, through),
                       std::max(stored_.by_all, log_.keeping(options_.arbiter_bytes, through)));
  }
  if (through <= log_.start().index && log_.membership_at(settled) == log_.membership_at(delivered_)) return;
  // As a store would, this tells the next start which members and password were committed.
  writes_.set_roster(log_.position_at(settled));
  store_lost_ = true;
  delivered_ = settled;
  if (through <= log_.start().index) return;
  log_.discard_through(through);
  writes_.discard_through(log_.start());
}

// In place of a copy.
void RaftImpl::skip_to(const SnapshotPosition& position) {
  writes_.set_roster(position);
  store_lost_ = true;
  adopt_store(position);
}

// It leads only because its log was the newest. It has given agents no lease, so it needs no host to hand
// over.
void RaftImpl::pass_lead_on(Leader& leader) {
  if (commit_ == log_.last().index) begin_transfer(leader, {});
}

}  // namespace larch::consensus
