#pragma once

#include <algorithm>
#include <array>

#include "consensus/members/membership.h"

// Which members are enough for what.
namespace larch::consensus {

enum class Enough : uint8_t {
  to_agree,    // A quorum.
  to_commit,   // A quorum, and two sites if the voters span them.
  to_vouch,    // One of every quorum.
  to_store,    // Two that have stores, at two sites if the voters span them.
  to_outlast,  // Likewise, and more than the disks that may be lost at once.
};

// The highest value that enough members have reached, or else `none`, which is below all others.
template <class T, class ValueOf>
T reached_by(Enough enough, const Membership& membership, T none, ValueOf value_of) {
  std::array<std::pair<T, const Member*>, kMaxMembers> ranked;
  size_t count = 0;
  const bool counts_stores = enough == Enough::to_store || enough == Enough::to_outlast;
  for (const Member& member : membership.members) {
    if (member.is_seated() && (!counts_stores || member.has_store()))
      ranked.at(count++) = {value_of(member), &member};
  }
  const auto end = ranked.begin() + static_cast<ptrdiff_t>(count);

  size_t wanted = enough == Enough::to_vouch ? membership.vouchers() : membership.quorum();
  if (enough == Enough::to_store) wanted = 2;
  if (enough == Enough::to_outlast)
    wanted = std::clamp<size_t>(count, 2,
                                least_quorum(std::ranges::count_if(membership.members, &Member::is_seated)));
  bool wants_site = (enough == Enough::to_commit || counts_stores) && membership.spans_sites();
  for (auto next = ranked.begin(); next != end; ++next) {
    std::iter_swap(next, std::max_element(next, end, [](auto& a, auto& b) { return a.first < b.first; }));
    const auto& [value, member] = *next;
    if (wanted > 0 && (member->voter || counts_stores)) --wanted;
    wants_site = wants_site && member->site == ranked.front().second->site;
    if (wanted == 0 && !wants_site) return value;
  }
  return none;
}

template <class Test>
bool are_enough(Enough enough, const Membership& membership, Test test) {
  return reached_by(enough, membership, false, test);
}

}  // namespace larch::consensus
