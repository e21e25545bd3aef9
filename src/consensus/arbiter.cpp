#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "consensus/members/layout.h"
#include "consensus/raft_impl.h"

// An arbiter is a server whose store is lost, and which never asks for another. Its log is a copy of
// whatever too few stores have.
namespace larch::consensus {

Stored RaftImpl::held_by_stores(const Leader& leader) const {
  if (planted(Bug::arbiter_drops_early)) return {commit_, commit_};
  const auto held_by = [&](const Member& member) {
    if (member.id == self_) return verified() && delivers() ? synced() : Index{};
    const Progress& progress = leader.followers.at(member.id);
    return progress.store == StoreHealth::absent ? Index{} : progress.counted;
  };
  const Index by_enough = reached_by(Enough::to_outlast, log_.membership(), Index{}, held_by);
  Stored stored{by_enough, by_enough};
  for (const Member& member : log_.membership().members) {
    if (member.is_seated() && member.has_store()) stored.by_all = std::min(stored.by_all, held_by(member));
  }
  return stored;
}

void RaftImpl::shed_log() {
  const Index settled = std::min(commit_, writes_.synced());
  if (settled < delivered_ || fetch_ != Fetch::none) return;
  Index through = std::min(stored_.by_enough, settled);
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
  LARCH_CHECK(through <= delivered_ && through <= stored_.by_enough);  // Or it may be the last copy.
  log_.discard_through(through);
  writes_.discard_through(log_.start());
}

bool RaftImpl::is_overfull() const {
  return is_arbiter_ &&
         (short_of_space_ || log_.bytes_between(stored_.by_enough, commit_) > options_.overfull_bytes);
}

// An arbiter can't be a silent site's copy for ever. If two stores are left, the silent voters become
// replicas, so that the layout says where the writes are. With one store left, the arbiter's copy can't be
// spared.
void RaftImpl::relieve_arbiters(const Leader& leader) {
  if (std::ranges::none_of(
          leader.followers,
          [](const auto& each) { return each.second.is_overfull && !each.second.is_tiebreaker; }) ||
      are_sound(Enough::to_outlast, leader, log_.membership()))
    return;
  Membership wanted = log_.membership();
  for (Member& member : wanted.members) {
    if (member.role == Role::voter && member.id != self_ &&
        std::max(leader.followers.at(member.id).last_reply, leader.elected) < now_ - options_.suspension)
      member.role = Role::replica;
  }
  prefer_a_site_with_a_voter(wanted);
  if (wanted != log_.membership() && are_sound(Enough::to_store, leader, goal_of(wanted))) rearrange(wanted);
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
