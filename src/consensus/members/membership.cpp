#include "consensus/members/membership.h"

#include "base/planted.h"

namespace larch::consensus {

const Member* Membership::find(ServerId id) const {
  const auto found = std::ranges::find(members, id, &Member::id);
  return found == members.end() ? nullptr : &*found;
}

const Member* Membership::find_any(ServerId id) const {
  return leaving && leaving->id == id ? &*leaving : find(id);
}

std::vector<Member> Membership::everyone() const {
  std::vector<Member> all = members;
  if (leaving) all.push_back(*leaving);
  return all;
}

std::vector<Member> Membership::electors() const {
  std::vector<Member> all = everyone();
  std::erase_if(all, [](const Member& member) { return !member.is_elector(); });
  return all;
}

bool Membership::is_voter(ServerId id) const {
  const Member* member = find(id);
  return member != nullptr && member->voter;
}

bool Membership::is_arbiter(ServerId id) const {
  const Member* member = find_any(id);
  return member != nullptr && !member->has_store();
}

bool Membership::is_tiebreaker(ServerId id) const {
  const Member* member = find_any(id);
  return member != nullptr && member->role == Role::tiebreaker;
}

bool Membership::is_preferred(ServerId id) const {
  const Member* member = find(id);
  return member != nullptr && member->voter && member->role == Role::voter && member->site == preferred_site;
}

size_t Membership::voters() const { return std::ranges::count(members, true, &Member::voter); }

size_t Membership::quorum() const { return std::max<size_t>(2, voters() / 2 + 1); }

size_t Membership::vouchers() const {
  if (planted(Bug::vouch_with_too_few)) return quorum() - 1;
  return is_steady || planted(Bug::vouch_while_votes_change) ? (voters() + 1) / 2 : quorum();
}

bool Membership::has_suspended_voter() const {
  return std::ranges::any_of(
      members, [](const Member& member) { return member.is_suspended && member.role != Role::replica; });
}

bool Membership::spans_sites() const {
  const std::string* first = nullptr;
  return std::ranges::any_of(members, [&](const Member& member) {
    if (member.role != Role::voter || !member.is_seated()) return false;
    if (first == nullptr) first = &member.site;
    return member.site != *first;
  });
}

bool Membership::is_in_a_swap() const {
  return std::ranges::any_of(members, [this](const Member& member) {
    return member.role == Role::replica && member.is_seated() && member.site != preferred_site;
  });
}

Membership Membership::with(const Member& member) const {
  Membership next = *this;
  std::erase_if(next.members, [&](const Member& other) { return other.id == member.id; });
  next.members.push_back(member);
  std::ranges::sort(next.members, {}, &Member::id);
  return next;
}

Membership Membership::reinstated() const {
  Membership next = *this;
  next.is_steady = false;
  for (Member& member : next.members) {
    if (member.role == Role::replica || !member.is_suspended) continue;
    member.voter = true;
    member.is_suspended = false;
  }
  return next;
}

}  // namespace larch::consensus
