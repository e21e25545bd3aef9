#include <algorithm>

#include "base/planted.h"
#include "consensus/node.h"

// The leader and its keepers are a quorum. So any later election hears either from that leader, whose log the
// winner's must match, or from a keeper, whose deposits go into the winner's first entry.
namespace larch::consensus {

void Node::want_escrow(bool wanted) { std::get<Leader>(role_).wants_escrow = wanted; }

void Node::tend_escrow(Leader& leader) {
  const auto can_keep = [&](ServerId id) {
    return log_.membership().is_voter(id) && keeps_up(leader.followers.at(id), options_.append_bytes);
  };
  if (leader.escrow.id) {
    if (!leader.wants_escrow || !std::ranges::all_of(leader.escrow.keepers, can_keep)) close_escrow(leader);
    return;
  }
  // A keeper that hears of a new escrow throws away its deposits for the old.
  if (!leader.wants_escrow || commit_ < leader.escrow_ended || !membership_settled(leader) ||
      !log_.membership().is_voter(self_))
    return;

  std::vector<ServerId> keepers;
  for (const auto& [id, progress] : leader.followers) {
    if (can_keep(id)) keepers.push_back(id);
  }
  const size_t needed = log_.membership().quorum() - 1;
  if (keepers.size() < needed) return;
  // The quickest to acknowledge what they have.
  std::ranges::stable_sort(keepers, [&](ServerId one, ServerId other) {
    const Progress& first = leader.followers.at(one);
    const Progress& second = leader.followers.at(other);
    return std::tie(second.counted, first.last_reply) < std::tie(first.counted, second.last_reply);
  });
  keepers.resize(needed);
  leader.escrow = {{term(), ++leader.escrows}, std::move(keepers)};
}

void Node::close_escrow(Leader& leader) {
  if (std::exchange(leader.escrow, {}).id) leader.escrow_ended = log_.last().index;
}

std::optional<uint64_t> Node::deposit(EscrowId escrow, Deposit deposit) {
  const Deposits& held = writes_.deposits();
  // A server that has voted in a later term has already handed its deposits over.
  if (!verified() || !std::holds_alternative<Follower>(role_) || !escrow || escrow.term != term() ||
      escrow < held.last.escrow)
    return std::nullopt;
  const size_t bytes = deposit.input.size() + writes_.deposited_bytes() + held.kept.size() * kEntryOverhead;
  if (escrow == held.last.escrow && bytes > options_.deposit_bytes) return std::nullopt;
  return writes_.deposit(escrow, std::move(deposit));
}

// A transfer's target has the leader's whole log, and a log of a later term has that term's first entry.
Deposits Node::deposits_for(Ballot ballot, EntryId candidates_last) const {
  const Deposits& held = writes_.deposits();
  const bool needed = ballot == Ballot::election && held.last.escrow.term >= candidates_last.term;
  return needed && !planted(Bug::forget_deposits) ? held : Deposits();
}

// Any one sound keeper's list has every request that was called safe, in an order that its callers could
// have seen. The others are there in case that one came from an old disk.
Payload Node::recover_deposits(const Candidate& candidate) const {
  EscrowId newest;
  for (const auto& [keeper, deposits] : candidate.deposits) newest = std::max(newest, deposits.last.escrow);
  std::vector<Deposit> all;
  for (const auto& [keeper, deposits] : candidate.deposits) {
    if (deposits.last.escrow == newest) all.insert(all.end(), deposits.kept.begin(), deposits.kept.end());
  }
  return all.empty() ? Payload() : recovery_.join(all);
}

}  // namespace larch::consensus
