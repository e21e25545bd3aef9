#include <algorithm>
#include <set>

#include "consensus/raft_impl.h"

// What must hold of one server between any two calls. Rules that span servers or restarts are the
// simulator's.
namespace larch::consensus {

void RaftImpl::check(Invariants& rules) const {
  const EntryId last = log_.last();
  rules.require(log_.start().index <= delivered_ && delivered_ <= commit_ && commit_ <= last.index,
                "the log holds every entry from the last delivered to the last committed");
  rules.require(writes_.synced() <= last.index, "only entries in the log are synced");
  rules.require(last.term <= term(), "no entry is from a later term than the server's");

  const Deposits& deposits = writes_.deposits();
  size_t bytes = 0;
  uint64_t serial = 0;
  for (const Deposit& deposit : deposits.kept) {
    rules.require(std::exchange(serial, deposit.serial) < deposit.serial, "deposits stay in the order taken");
    bytes += deposit.input.size();
  }
  rules.require(serial <= deposits.last.serial && bytes == writes_.deposited_bytes(),
                "the deposits' totals are right");

  if (const auto* follower = std::get_if<Follower>(&role_)) {
    rules.require(follower->accepted <= last.index, "a follower has all that it has accepted");
  } else {
    rules.require(writes_.state().vote == self_, "a candidate or leader has voted for itself");
  }
  if (const Leader* leader = leading()) check(*leader, rules);
}

void RaftImpl::check(const Leader& leader, Invariants& rules) const {
  const EntryId last = log_.last();
  const Membership& membership = log_.membership();
  rules.require(last.term == term() && leader.term_start <= last.index,
                "a leader's log ends in its own term");
  rules.require(leader.lease <= promised_until_ && leader.lease <= leases_end_,
                "a leader votes for nobody during its lease");
  rules.require(!membership.grantors.value.tiebreaker || leader.granted_from <= now_,
                "with a tiebreaker, a site lease rests on answers");
  rules.require(!leader.lease_given_up || leader.lease == kLongAgo, "a lease that was given up stays so");

  for (const Member& member : membership.members)
    rules.require(leader.followers.contains(member.id) == (member.id != self_),
                  "a leader tracks every other member");
  for (const auto& [id, progress] : leader.followers) {
    rules.require(progress.counted <= progress.synced && progress.synced <= progress.accepted,
                  "only what a follower has accepted and synced counts");
    rules.require(progress.accepted < progress.next && progress.next <= last.index + 1,
                  "the next entry for a follower is one that it lacks, or the log's end");
    rules.require(progress.promised_from <= now_, "no promise starts in the future");
  }

  if (!leader.escrow.id) return;
  std::set<ServerId> holders(leader.escrow.keepers.begin(), leader.escrow.keepers.end());
  holders.insert(self_);
  rules.require(leader.escrow.id.term == term() && membership_settled(leader),
                "an escrow is open only under settled members");
  rules.require(holders.size() >= membership.quorum() &&
                    std::ranges::all_of(holders, [&](ServerId id) { return membership.is_voter(id); }),
                "a leader and its keepers are a quorum of voters");
  rules.require(leader.escrow_ended <= commit_,
                "an escrow opens only once all that the last one covered has committed");
}

}  // namespace larch::consensus
