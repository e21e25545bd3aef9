#include <algorithm>

#include "base/check.h"
#include "consensus/members/layout.h"
#include "consensus/raft_impl.h"

// Changes of the membership: those that operators ask for, and the steps that the leader takes by itself.
namespace larch::consensus {
namespace {

// No entry changes more than one vote, so the number shows it.
bool changes_votes(const Membership& current, const Membership& next) {
  return current.voters() != next.voters();
}

bool awaits_vote(const Member& member) {
  return has_vote(member.role) && !member.is_seated() && !member.is_new;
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
  if (log_.membership_index() > leader.agreed) return;
  std::erase_if(leader.followers,
                [&](const auto& pair) { return log_.membership().find_any(pair.first) == nullptr; });
}

// An uncommitted change from an earlier term may lurk on another server until this term has committed. A
// quorum is enough here, so that an operator can let go of a site that commits wait for.
bool RaftImpl::membership_settled(const Leader& leader) const {
  return leader.agreed >= leader.term_start && leader.agreed >= log_.membership_index();
}

// Or only the step that must come first.
void RaftImpl::change_to(Leader& leader, Membership next) {
  LARCH_CHECK(membership_settled(leader) && !leader.transfer);  // One change at a time.
  LARCH_CHECK(next.voters() <= log_.membership().voters() + 1 &&
              log_.membership().voters() <= next.voters() + 1);
  leader.steady_from = now_ + kSteadyAfter;
  if (const Membership& current = log_.membership(); current.is_steady && changes_votes(current, next)) {
    next = current;
    next.is_steady = false;
  }
  append({}, std::move(next));
}

Change RaftImpl::add_member(ServerId id, const std::string& address, const Place& place) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return Change::not_leader;
  const Membership& current = log_.membership();
  const Member* known = current.find(id);
  Member member = known != nullptr ? *known : Member{id, address, false, true, place.role, place.site};
  member.address = address;
  if (!id || address.empty() || !flaw_in(current.with(member)).empty()) return Change::refused;
  if (!membership_settled(*leader) || current.leaving) return Change::pending;
  if (known != nullptr && known->address == address)
    return member.voter || (!has_vote(member.role) && !member.is_new) ? Change::ok : Change::pending;
  if (leader->transfer) return Change::pending;
  // Whatever answers at the new address may have no data, and can't count again without a commit.
  if (member.voter && !are_sound(Enough::to_agree, *leader, current, id)) return Change::unsafe;
  change_to(*leader, current.with(member));
  if (known == nullptr) bar_forerunners(id, log_.last().index);
  return Change::pending;
}

Change RaftImpl::remove_member(ServerId id) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return Change::not_leader;
  Membership rest = log_.membership();
  if (!membership_settled(*leader) || rest.leaving) return Change::pending;
  if (rest.find(id) == nullptr) return Change::ok;
  rest.leaving = *rest.find(id);
  std::erase(rest.members, rest.leaving);
  rest.passwords.is_spent = !rest.passwords.all.empty();
  prefer_a_site_with_a_voter(rest);
  if (rest.voters() < 2 || !flaw_in(rest).empty()) return Change::refused;
  // A new arbiter gets only the end of the log, so this one may have the only second copy of the rest.
  if (rest.leaving->role == Role::arbiter && is_sound(*leader, id) &&
      !are_sound(Enough::to_store, *leader, rest))
    return Change::unsafe;
  if (!would_be_granted(*leader, rest)) return Change::ungranted;
  if (!leader->transfer && could_go_on_with(*leader, rest)) change_to(*leader, rest);
  return Change::pending;
}

Change RaftImpl::rearrange(const Membership& wanted) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return Change::not_leader;
  const Membership& current = log_.membership();
  LARCH_CHECK(std::ranges::equal(wanted.members, current.members, {}, &Member::seat, &Member::seat));
  if (!flaw_in(wanted).empty()) return Change::refused;
  if (!membership_settled(*leader) || current.leaving || leader->transfer) return Change::pending;
  if (wanted == current) {
    const auto is_between_roles = [](const Member& member) {
      return awaits_vote(member) || (member.role == Role::replica && member.is_seated());
    };
    return std::ranges::any_of(current.members, is_between_roles) ? Change::pending : Change::ok;
  }
  const auto would_hold_it_up = [&](const Member& member) {
    return member.role == Role::voter && current.find(member.id)->role == Role::replica &&
           !member.is_seated() && (member.is_new || !is_sound(*leader, member.id));
  };
  if (!could_go_on_with(*leader, goal_of(wanted)) || std::ranges::any_of(wanted.members, would_hold_it_up))
    return Change::unsafe;
  if (!would_be_granted(*leader, wanted)) return Change::ungranted;
  if (goal_of(wanted).members != goal_of(current).members && has_room_to_grow(current) &&
      !has_room_to_grow(goal_of(wanted)))
    return Change::cramped;
  change_to(*leader, wanted);
  return Change::pending;
}

// A change that leaves no live quorum could be neither committed nor undone. Nor may it be what stops
// commits, or leave the data with one store.
bool RaftImpl::could_go_on_with(const Leader& leader, const Membership& next) const {
  if (next.quorum() < log_.membership().quorum() && next.has_suspended_voter()) return false;
  const bool commits = are_sound(Enough::to_commit, leader, log_.membership());
  return are_sound(commits ? Enough::to_commit : Enough::to_agree, leader, next) &&
         are_enough(Enough::to_store, next, [](const Member& /*member*/) { return true; });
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
  LARCH_CHECK(wants_password());
  Membership next = log_.membership();
  next.passwords.all.push_back(password);
  next.passwords.is_spent = false;
  append({}, next);
}

void RaftImpl::finish_changes(Leader& leader) {
  if (leader.transfer || !membership_settled(leader) || change_grantors(leader)) return;
  const Membership& current = log_.membership();
  if (current.leaving) {
    Membership next = current;
    next.leaving.reset();
    return change_to(leader, std::move(next));
  }
  if (current.replayed.value && std::ranges::none_of(current.members, &Member::is_new)) {
    Membership next = current;
    next.replayed = {};
    return change_to(leader, std::move(next));
  }
  for (const Member& member : current.members) {
    const std::optional<Member> next = next_step_of(leader, member);
    if (!next) continue;
    change_to(leader, current.with(*next));
    if (next->is_suspended && next->role != Role::replica) leader.steady_from = now_;  // That is its purpose.
    return;
  }
  // Among three votes the mark only spares a suspended server. Among four, only two might know that a process
  // is barred, so that process and one lost disk could help to elect a leader that lacks writes.
  const bool gains = current.voters() == 2 || (current.voters() == 3 && current.has_suspended_voter());
  if (current.is_steady || !gains || !due(leader.steady_from)) return;
  Membership next = current;
  next.is_steady = true;
  append({}, std::move(next));
}

// Towards the seat that suits its role, and its silence.
std::optional<Member> RaftImpl::next_step_of(const Leader& leader, const Member& member) const {
  const auto seated = [&](bool voter, bool is_suspended) {
    Member next = member;
    next.voter = voter;
    next.is_new = false;
    next.is_suspended = is_suspended;
    return next;
  };
  const bool wants_vote = has_vote(member.role);
  if (member.voter) {
    if (wants_vote ? is_worth_suspending(leader, member.id) : can_spare(leader, seated(false, false)))
      return seated(false, true);
  } else if (member.is_new || wants_vote) {
    if (has_caught_up(leader, member.id)) return seated(!member.is_new, false);
  } else if (member.is_suspended) {
    return seated(false, false);
  }
  return std::nullopt;
}

// Until it has synced something while verified, a crash would leave it a lost disk.
bool RaftImpl::has_caught_up(const Leader& leader, ServerId id) const {
  if (id == self_) return true;
  const Progress& progress = leader.followers.at(id);
  return keeps_up(progress, options_.append_bytes) && progress.counted >= log_.membership_index();
}

// A vote that is no longer wanted. Its heirs get theirs first, and the lead passes first.
bool RaftImpl::can_spare(const Leader& leader, const Member& unseated) const {
  const Membership& current = log_.membership();
  return unseated.id != self_ && std::ranges::none_of(current.members, awaits_vote) &&
         could_go_on_with(leader, current.with(unseated));
}

// One that polls another is cut off from us alone, and will be needed if we are lost next.
Instant RaftImpl::last_sign_of(const Leader& leader, ServerId id) const {
  if (id == self_) return now_;
  const Progress& progress = leader.followers.at(id);
  Instant alive_at = std::max(progress.last_reply, leader.elected);
  for (const auto& [witness, polled_at] : progress.seen_polling) alive_at = std::max(alive_at, polled_at);
  return alive_at;
}

// The two swap roles, so the layout stays what the operator chose. The vote then moves as in any such change.
void RaftImpl::replace_dead_voter(const Leader& leader) {
  const Membership& current = log_.membership();
  const auto is_coming = [&](const Member& member) {  // Perhaps by `larch member replace`.
    return member.role == Role::voter && !member.is_seated() &&
           last_sign_of(leader, member.id) > now_ - options_.replacement;
  };
  const auto is_alive = [&](const Member& member) {
    return member.voter && last_sign_of(leader, member.id) > now_ - options_.replacement;
  };
  // Then the spare's vote would be one too many, once the dead server is removed.
  const auto has_been_replaced = [&](const Member& dead) {
    const auto alive = std::ranges::count_if(current.members, is_alive);
    return alive % 2 == 1 && goal_of(current).voters() == static_cast<size_t>(alive) + 1 &&
           std::ranges::count_if(current.members, [&](const Member& member) {
             return is_alive(member) && member.site == dead.site;
           }) >= 2;
  };
  for (const Member& heir : current.members) {
    if (heir.role != Role::replica || heir.is_new || heir.is_seated()) continue;
    const auto dead = std::ranges::find_if(current.members, [&](const Member& member) {
      return member.role == Role::voter && !member.is_new && member.site == heir.site &&
             last_sign_of(leader, member.id) <= now_ - options_.replacement;
    });
    if (dead == current.members.end() || heir.id == self_ || !is_sound(leader, heir.id) ||
        std::ranges::any_of(current.members, is_coming) || has_been_replaced(*dead))
      continue;
    const Membership wanted = with_place(with_place(current, dead->id, {Role::replica, dead->site}), heir.id,
                                         {Role::voter, heir.site});
    LARCH_CHECK(goal_of(wanted).voters() == goal_of(current).voters());
    rearrange(wanted);
    return;
  }
}

void RaftImpl::note_resting(Instant now, ServerId id) {
  if (auto* leader = std::get_if<Leader>(&role_); leader != nullptr && leader->followers.contains(id))
    leader->followers.at(id).rested_at = now;
}

// When two of three are left, any reboot would stop them for good. Without this vote the quorum is as large,
// but fewer can vouch. The price is that this server can't stand in, so one that still could keeps its vote.
bool RaftImpl::is_worth_suspending(const Leader& leader, ServerId id) const {
  if (id == self_ ||
      std::max(last_sign_of(leader, id), leader.followers.at(id).rested_at) > now_ - options_.suspension)
    return false;
  const Membership& current = log_.membership();
  const size_t sound = std::ranges::count_if(
      current.members, [&](const Member& member) { return member.voter && is_sound(leader, member.id); });
  return current.voters() == 3 && sound == current.quorum();
}

}  // namespace larch::consensus
