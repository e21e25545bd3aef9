#include <algorithm>

#include "consensus/raft_impl.h"

// Who could take over, and the ways in which a leader leaves office.
namespace larch::consensus {
namespace {

constexpr unsigned kMostLeaselessTerms = 3;    // That lengthen the patience.
constexpr Duration kLongestWaitForSyncs = 3s;  // In a transfer.

}  // namespace

bool RaftImpl::keeps_up(const Progress& progress, size_t lag_bytes) const {
  return progress.last_reply > now_ - options_.election_timeout && is_close_behind(progress, lag_bytes);
}

bool RaftImpl::is_close_behind(const Progress& progress, size_t lag_bytes) const {
  if (progress.is_tiebreaker) return progress.verified && progress.counted;
  return progress.verified && !progress.probing && progress.counted >= log_.start().index &&
         log_.bytes_between(progress.counted, commit_) <= lag_bytes;
}

// A server that answers may yet be copying the store, be far behind in the log, or have a disk that hangs.
bool RaftImpl::is_sound(const Leader& leader, ServerId id) const {
  if (id == self_) return verified() && (delivers() || is_arbiter_);
  const Progress& progress = leader.followers.at(id);
  return progress.last_reply > now_ - options_.election_timeout - options_.election_jitter &&
         is_close_behind(progress, options_.in_flight_bytes) && !progress.disk_hangs &&
         (progress.store != StoreHealth::absent || log_.membership().is_arbiter(id));
}

bool RaftImpl::are_sound(Enough enough, const Leader& leader, const Membership& membership,
                         ServerId without) const {
  return are_enough(enough, membership, [&](const Member& member) {
    return member.id != without && is_sound(leader, member.id);
  });
}

bool RaftImpl::has_room_to_grow(const Membership& membership) const {
  const bool any_short =
      short_of_space_ || std::ranges::any_of(leading()->followers, [&](const auto& follower) {
        return follower.second.short_of_space && membership.is_voter(follower.first);
      });
  return !any_short || are_enough(Enough::to_commit, membership, [&](const Member& member) {
    if (member.id == self_) return !short_of_space_;
    const Progress& progress = leading()->followers.at(member.id);
    return !progress.short_of_space && progress.last_reply > now_ - options_.vote_window;
  });
}

bool RaftImpl::can_take_over(ServerId id, const Progress& progress) const {
  return log_.membership().is_voter(id) && keeps_up(progress, options_.in_flight_bytes) &&
         !progress.disk_hangs && progress.store != StoreHealth::absent;
}

std::optional<Successor> RaftImpl::readiest_successor(StoreHealth at_worst) const {
  std::optional<Successor> best;
  for (const auto& [id, progress] : leading()->followers) {
    if (can_take_over(id, progress) && progress.store <= at_worst &&
        (!best || progress.applied > best->applied))
      best = {id, progress.applied};
  }
  return best;
}

bool RaftImpl::is_fit_to_lead(ServerId id) const {
  if (leading() == nullptr || !leading()->followers.contains(id)) return false;
  // What a commit takes here.
  const Duration usual =
      -reached(Enough::to_commit, *leading(), Duration{}, Duration{},
               [this](const Progress& progress) { return -progress.answers.unless_hung(now_); });
  const Progress& progress = leading()->followers.at(id);
  const Member* own = log_.membership().find(self_);
  const bool must_leave = own != nullptr && own->role == Role::replica;
  return can_take_over(id, progress) && progress.store == StoreHealth::sound &&
         (short_of_space_ || !progress.short_of_space || must_leave) &&
         progress.answers.unless_hung(now_) < std::max(options_.lease, 2 * usual);
}

std::optional<Successor> RaftImpl::preferred_successor() const {
  const Membership& membership = log_.membership();
  const auto rank_of = [&](ServerId id) {
    const Member* member = membership.find(id);
    return std::pair(membership.is_preferred(id), member != nullptr && member->role == Role::voter);
  };
  std::optional<Successor> best;
  for (const auto& [id, progress] : leading()->followers) {
    if (rank_of(id) <= rank_of(self_) || !is_fit_to_lead(id)) continue;
    if (!best || std::pair(rank_of(id), progress.applied) > std::pair(rank_of(best->id), best->applied))
      best = {id, progress.applied};
  }
  return best;
}

Change RaftImpl::transfer_leadership(Instant now, ServerId target) {
  now_ = now;
  auto* office = std::get_if<Leader>(&role_);
  if (office == nullptr) {
    if (!leader()) return Change::pending;
    return !target || target == leader() ? Change::ok : Change::not_leader;
  }
  if (target && (!log_.membership().is_voter(target) || log_.membership().is_arbiter(target)))
    return Change::refused;
  if (target == self_ && !office->transfer) return Change::ok;
  begin_transfer(*office, target);
  return Change::pending;
}

void RaftImpl::begin_transfer(Leader& leader, ServerId target) {
  // It needs a commit, and would hold up the vouching or the change of roles that a commit is waiting for.
  if (leader.transfer || !hears_verified(Enough::to_commit, leader)) return;
  std::tuple<bool, Index> best;
  for (const auto& [id, progress] : leader.followers) {
    const std::tuple rank(log_.membership().is_preferred(id) && progress.counted >= commit_,
                          progress.counted);
    if ((target && id != target) || !can_take_over(id, progress) || rank <= best) continue;
    best = rank;
    // The last entry may just miss one of its syncs.
    const Duration syncs = std::min(2 * progress.answers.usual(), kLongestWaitForSyncs);
    leader.transfer = Transfer{.target = id, .deadline = now_ + options_.transfer_timeout + syncs};
  }
}

// False if this server must step down.
bool RaftImpl::continue_transfer(Leader& leader) {
  if (!leader.transfer) return true;
  Transfer& transfer = *leader.transfer;
  if (due(transfer.deadline)) {
    leader.transfer.reset();
    return !leader.lease_given_up;
  }
  const Index last = log_.last().index;
  if (commit_ == last && leader.followers.at(transfer.target).counted == last && due(transfer.ask_at)) {
    leader.lease_given_up = true;
    leader.lease = kLongAgo;
    transfer.ask_at = now_ + options_.heartbeat;
    send(transfer.target, TakeOver{});
  }
  return true;
}

// Without a lease its reads are late and no cache works, yet its heartbeats keep the others from standing.
bool RaftImpl::is_too_far_to_lead(Leader& leader) {
  if (leader.lease > now_) leaseless_terms_ = 0;
  if (leader.lease > now_ || !hears_verified(Enough::to_agree, leader)) {
    leader.lease_missed_since = kNever;
    return false;
  }
  leader.lease_missed_since = std::min(leader.lease_missed_since, now_);
  // Another voter may reach a second place at any moment, however long none has.
  const bool waits = !has_site_lease(leader, now_);
  const unsigned terms = waits ? std::min(leaseless_terms_, 1U) : leaseless_terms_;
  if (!due(leader.lease_missed_since + options_.lease_patience * (1U << 2 * terms))) return false;
  leaseless_terms_ = std::min(terms + 1, waits ? 1 : kMostLeaselessTerms);
  gave_way_at_ = now_;
  return true;
}

// A transfer needs a commit, and that may need a follower who needs a copy of a store.
bool RaftImpl::is_stuck_for_want_of_store(const Leader& leader) {
  if ((!has_damaged_store() && !is_arbiter_) || !leader.timed.index ||
      now_ < leader.timed.began + options_.lease_patience)
    return false;
  const bool has_heir = std::ranges::any_of(leader.followers, [&](const auto& follower) {
    const auto& [id, progress] = follower;
    const Member* heir = log_.membership().find(id);
    return heir != nullptr && heir->is_seated() && progress.store == StoreHealth::sound &&
           progress.synced == log_.last().index && progress.last_reply > now_ - options_.election_timeout;
  });
  if (has_heir) gave_way_at_ = now_;
  return has_heir;
}

bool RaftImpl::stays_in_office(Leader& leader) {
  if (is_too_far_to_lead(leader) || is_stuck_for_want_of_store(leader)) return false;
  if (due(quorum_lost_at(leader))) return false;
  return own_seat() != nullptr && !stalls_alone(leader) && !has_better_placed_follower(leader) &&
         continue_transfer(leader);
}

}  // namespace larch::consensus
