#include <algorithm>

#include "consensus/raft_impl.h"

// Membership changes, and the ways in which a leader leaves office.
namespace larch::consensus {
namespace {

constexpr unsigned kMostLeaselessTerms = 3;    // That lengthen the patience.
constexpr Duration kLongestWaitForSyncs = 3s;  // In a transfer.

Membership with_member(Membership membership, const Member& member) {
  std::erase_if(membership.members, [&](const Member& other) { return other.id == member.id; });
  membership.members.push_back(member);
  std::ranges::sort(membership.members, {}, &Member::id);
  return membership;
}

}  // namespace

void RaftImpl::track_members(Leader& leader) {
  for (const Member& member : log_.membership().everyone()) {
    if (member.id == self_) {
      own_address_ = member.address;
    } else {
      leader.followers.try_emplace(
          member.id, Progress{.next = log_.last().index + 1, .window_start = log_.last().index});
    }
  }
  // A removed server is served until its removal commits, so that it usually learns of it.
  if (log_.membership_index() > commit_) return;
  std::erase_if(leader.followers,
                [&](const auto& pair) { return log_.membership().find_any(pair.first) == nullptr; });
}

// An uncommitted change from an earlier term may lurk on another server until this term has committed.
bool RaftImpl::membership_settled(const Leader& leader) const {
  return commit_ >= leader.term_start && commit_ >= log_.membership_index();
}

Change RaftImpl::add_member(ServerId id, const std::string& address) {
  const Leader* leader = leading();
  if (leader == nullptr) return Change::not_leader;
  const Membership& current = log_.membership();
  const Member* member = current.find(id);
  if (!id || address.empty() || (member == nullptr && current.members.size() >= kMaxMembers)) {
    return Change::refused;
  }
  if (!membership_settled(*leader) || current.leaving) return Change::pending;
  if (member != nullptr && member->address == address) return member->voter ? Change::ok : Change::pending;
  if (leader->transfer) return Change::pending;
  // Whatever answers at the new address may have no data, and can't count again without a commit.
  if (current.is_voter(id) && !has_sound_quorum_without(*leader, current, id)) return Change::unsafe;
  const Index entry = append(
      {}, with_member(current, {id, address, current.is_voter(id), member == nullptr || member->is_new}));
  if (member == nullptr) bar_forerunners(id, entry);
  return Change::pending;
}

Change RaftImpl::remove_member(ServerId id) {
  const Leader* leader = leading();
  if (leader == nullptr) return Change::not_leader;
  Membership rest = log_.membership();
  if (!membership_settled(*leader) || rest.leaving) return Change::pending;
  if (rest.find(id) == nullptr) return Change::ok;
  rest.leaving = *rest.find(id);
  std::erase(rest.members, rest.leaving);
  rest.passwords.is_spent = !rest.passwords.all.empty();
  if (rest.voters() < 2) return Change::refused;
  // A change that leaves no live quorum could be neither committed nor undone.
  if (!leader->transfer && has_sound_quorum_without(*leader, rest, id)) append({}, rest);
  return Change::pending;
}

// Only once a removed server is sent no more entries.
bool RaftImpl::wants_password() const {
  const Leader* leader = leading();
  if (leader == nullptr) return false;
  const Membership& current = log_.membership();
  return (current.passwords.all.empty() || current.passwords.is_spent) && !current.leaving &&
         current.find(self_) != nullptr && !leader->transfer && membership_settled(*leader);
}

void RaftImpl::add_password(uint64_t password) {
  Membership next = log_.membership();
  next.passwords.all.push_back(password);
  next.passwords.is_spent = false;
  append({}, next);
}

bool RaftImpl::keeps_up(const Progress& progress, size_t lag_bytes) const {
  return progress.last_reply > now_ - options_.election_timeout && is_close_behind(progress, lag_bytes);
}

bool RaftImpl::is_close_behind(const Progress& progress, size_t lag_bytes) const {
  return progress.verified && !progress.probing && progress.counted >= log_.start().index &&
         log_.bytes_between(progress.counted, commit_) <= lag_bytes;
}

// A server that answers may yet be copying the store, be far behind in the log, or have a disk that hangs.
bool RaftImpl::is_sound(const Leader& leader, ServerId id) const {
  if (id == self_) return verified() && delivers();
  const Progress& progress = leader.followers.at(id);
  return progress.last_reply > now_ - options_.election_timeout - options_.election_jitter &&
         is_close_behind(progress, options_.in_flight_bytes) && !progress.disk_hangs &&
         progress.store != StoreHealth::absent;
}

bool RaftImpl::has_sound_quorum_without(const Leader& leader, const Membership& membership,
                                        ServerId absent) const {
  const size_t sound = std::ranges::count_if(membership.members, [&](const Member& member) {
    return member.voter && member.id != absent && is_sound(leader, member.id);
  });
  return sound >= membership.quorum();
}

bool RaftImpl::has_room_to_grow() const {
  bool any_short = short_of_space_;
  size_t roomy = short_of_space_ ? 0 : 1;
  for (const auto& [id, progress] : leading()->followers) {
    if (!log_.membership().is_voter(id)) continue;
    any_short = any_short || progress.short_of_space;
    if (!progress.short_of_space && progress.last_reply > now_ - options_.vote_window) ++roomy;
  }
  return !any_short || roomy >= log_.membership().quorum();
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

// Drops the one that is leaving, or takes a learner that has caught up one step towards its vote.
void RaftImpl::finish_changes(Leader& leader) {
  if (leader.transfer || !membership_settled(leader)) return;
  const Membership& current = log_.membership();
  const auto ready = std::ranges::find_if(current.members, [&](const Member& member) {
    if (member.voter || member.id == self_) return !member.voter;
    // Until it has synced something while verified, a crash would leave it a lost disk.
    const Progress& progress = leader.followers.at(member.id);
    return keeps_up(progress, options_.append_bytes) && progress.counted >= log_.membership_index();
  });
  if (current.leaving) {
    append({}, Membership{.members = current.members, .passwords = current.passwords});
  } else if (ready != current.members.end()) {
    append({}, with_member(current, {ready->id, ready->address, /*voter=*/!ready->is_new}));
  }
}

Change RaftImpl::transfer_leadership(Instant now, ServerId target) {
  now_ = now;
  auto* office = std::get_if<Leader>(&role_);
  if (office == nullptr) {
    if (!leader()) return Change::pending;
    return !target || target == leader() ? Change::ok : Change::not_leader;
  }
  if (target && !log_.membership().is_voter(target)) return Change::refused;
  if (target == self_ && !office->transfer) return Change::ok;
  begin_transfer(*office, target);
  return Change::pending;
}

void RaftImpl::begin_transfer(Leader& leader, ServerId target) {
  if (leader.transfer) return;
  Index best;
  for (const auto& [id, progress] : leader.followers) {
    if ((target && id != target) || !can_take_over(id, progress) || progress.counted <= best) continue;
    best = progress.counted;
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
  if (leader.lease > now_ || !hears_verified_quorum(leader)) {
    leader.lease_missed_since = kNever;
    return false;
  }
  leader.lease_missed_since = std::min(leader.lease_missed_since, now_);
  if (!due(leader.lease_missed_since + options_.lease_patience * (1U << 2 * leaseless_terms_))) return false;
  leaseless_terms_ = std::min(leaseless_terms_ + 1, kMostLeaselessTerms);
  gave_way_at_ = now_;
  return true;
}

// A transfer needs a commit, and that may need a follower who needs a copy of a store.
bool RaftImpl::is_stuck_for_want_of_store(const Leader& leader) {
  if (!has_damaged_store() || !leader.timed.index || now_ < leader.timed.began + options_.lease_patience)
    return false;
  const bool has_heir = std::ranges::any_of(leader.followers, [&](const auto& follower) {
    const auto& [id, progress] = follower;
    return log_.membership().is_voter(id) && progress.store == StoreHealth::sound &&
           progress.synced == log_.last().index && progress.last_reply > now_ - options_.election_timeout;
  });
  if (has_heir) gave_way_at_ = now_;
  return has_heir;
}

bool RaftImpl::stays_in_office(Leader& leader) {
  if (is_too_far_to_lead(leader) || is_stuck_for_want_of_store(leader)) return false;
  if (due(quorum_lost_at(leader, log_.membership()))) return false;
  return own_seat() != nullptr && !stalls_alone(leader) && !has_better_placed_follower(leader) &&
         continue_transfer(leader);
}

}  // namespace larch::consensus
