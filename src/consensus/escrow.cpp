#include <algorithm>

#include "base/planted.h"
#include "consensus/raft_impl.h"

// The leader and its keepers are a quorum. So any later election hears either from that leader, whose log the
// winner's must match, or from a keeper, whose deposits go into the winner's first entry.
namespace larch::consensus {

namespace {

// A keeper is a little slower for being one. A change costs each writer about one more round trip.
constexpr double kSlowKeeperFactor = 1.5;
constexpr Duration kSlowKeeperMargin = 1ms;
constexpr Duration kShortestKeeping = 2s;
constexpr Duration kWaitForNextEntry = 1ms;  // Under load it comes sooner, and tells of the commit for free.

}  // namespace

void RaftImpl::want_escrow(bool wanted) { std::get<Leader>(role_).wants_escrow = wanted; }

void RaftImpl::tend_escrow(Leader& leader) {
  if (leader.escrow.id) {
    const bool sound =
        std::ranges::all_of(leader.escrow.keepers, [&](ServerId id) { return can_keep(leader, id); });
    if (!leader.wants_escrow || !sound || has_better_keepers(leader)) close_escrow(leader);
    return;
  }
  // A keeper that hears of a new escrow throws away its deposits for the old.
  if (!leader.wants_escrow ||
      commit_ < std::max({leader.escrow_ended, leader.term_start, log_.membership_index()}) ||
      !log_.membership().is_voter(self_))
    return;

  std::vector<ServerId> keepers;
  for (const auto& [id, progress] : leader.followers) {
    if (can_keep(leader, id)) keepers.push_back(id);
  }
  const size_t needed = log_.membership().quorum() - 1;
  if (keepers.size() < needed) return;
  std::ranges::stable_sort(keepers, {},
                           [&](ServerId id) { return leader.followers.at(id).answers.unless_hung(now_); });
  const std::vector<ServerId> rest(keepers.begin() + static_cast<ptrdiff_t>(needed), keepers.end());
  keepers.resize(needed);
  // The quickest may all be at this site.
  for (const ServerId next : rest) {
    if (!are_enough_keepers(keepers)) keepers.back() = next;
  }
  if (!are_enough_keepers(keepers)) return;
  leader.escrow = {{term(), ++leader.escrows}, std::move(keepers)};
  for (const ServerId id : leader.escrow.keepers)
    leader.escrow.starts.push_back(leader.followers.at(id).nonce);
  leader.escrow_opened = now_;
}

bool RaftImpl::are_enough_keepers(const std::vector<ServerId>& keepers) const {
  return are_enough(
      planted(Bug::keep_at_one_site) ? Enough::to_agree : Enough::to_commit, log_.membership(),
      [&](const Member& member) { return member.id == self_ || std::ranges::count(keepers, member.id) > 0; });
}

bool RaftImpl::can_keep(const Leader& leader, ServerId id) const {
  const Progress& progress = leader.followers.at(id);
  return log_.membership().is_voter(id) && keeps_up(progress, options_.append_bytes) &&
         progress.store != StoreHealth::absent && progress.applied >= required_of_keepers_;
}

bool RaftImpl::has_better_keepers(const Leader& leader) const {
  if (now_ < leader.escrow_opened + kShortestKeeping) return false;
  const std::vector<ServerId>& keepers = leader.escrow.keepers;
  const auto takes = [&](ServerId id) { return leader.followers.at(id).answers.unless_hung(now_); };
  const ServerId slowest = std::ranges::max(keepers, {}, takes);
  return std::ranges::any_of(leader.followers, [&](const auto& follower) {
    const ServerId other = follower.first;
    if (takes(other) * kSlowKeeperFactor + kSlowKeeperMargin >= takes(slowest) ||
        std::ranges::count(keepers, other) > 0 || !can_keep(leader, other))
      return false;
    std::vector<ServerId> changed = keepers;
    std::ranges::replace(changed, slowest, other);
    return are_enough_keepers(changed);
  });
}

void RaftImpl::close_escrow(Leader& leader) {
  if (std::exchange(leader.escrow, {}).id) leader.escrow_ended = log_.last().index;
}

// Until a keeper has applied a request, it refuses those that conflict with it.
void RaftImpl::tell_keepers_of_commit(Leader& leader) const {
  for (const ServerId id : leader.escrow.keepers) {
    Instant& due = leader.followers.at(id).heartbeat_due;
    due = std::min(due, now_ + kWaitForNextEntry);
  }
}

// A server that has voted in a later term has already handed its deposits over.
bool RaftImpl::takes_deposits(EscrowId escrow) const {
  return verified() && std::holds_alternative<Follower>(role_) && escrow && escrow.term == term() &&
         escrow >= writes_.deposits().last.escrow;
}

std::optional<uint64_t> RaftImpl::deposit(EscrowId escrow, Deposit deposit) {
  if (!takes_deposits(escrow)) return std::nullopt;
  const Deposits& held = writes_.deposits();
  const size_t bytes = deposit.input.size() + writes_.deposited_bytes() + held.kept.size() * kEntryOverhead;
  if (escrow == held.last.escrow && bytes > options_.deposit_bytes) return std::nullopt;
  return writes_.deposit(escrow, std::move(deposit));
}

// A transfer's target has the leader's whole log, and a log of a later term has that term's first entry.
Deposits RaftImpl::deposits_for(Ballot ballot, EntryId candidates_last) const {
  const Deposits& held = writes_.deposits();
  const bool needed = ballot == Ballot::election && held.last.escrow.term >= candidates_last.term;
  return needed && !planted(Bug::forget_deposits) ? held : Deposits();
}

// Any one sound keeper's list has every request that was called safe, in an order that its callers could
// have seen. The others are there in case that one came from an old disk.
std::vector<Deposit> RaftImpl::recover_deposits(const Candidate& candidate) const {
  EscrowId newest;
  for (const auto& [keeper, deposits] : candidate.deposits) newest = std::max(newest, deposits.last.escrow);
  std::vector<Deposit> all;
  for (const auto& [keeper, deposits] : candidate.deposits) {
    if (deposits.last.escrow == newest) all.insert(all.end(), deposits.kept.begin(), deposits.kept.end());
  }
  return all;
}

}  // namespace larch::consensus
