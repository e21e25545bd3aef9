#pragma once

#include <algorithm>
#include <array>

#include "consensus/members/membership.h"

// Which members are enough for what.
namespace larch::consensus {

enum class Enough : uint8_t {
  to_agree,   // A quorum.
  to_commit,  // A quorum, and two sites if the voters span them.
  to_vouch,   // One of every quorum.
  to_store,   // Two that have stores, at two sites if the voters span them.
};

// The highest value that enough members have reached, or else `none`, which is below all others.
template <class T, class ValueOf>
T reached_by(Enough enough, const Membership& membership, T none, ValueOf value_of) {
  std::array<std::pair<T, const Member*>, kMaxMembers> ranked;
  size_t count = 0;
  for (const Member& member : membership.members) {
    if (member.is_seated() && (enough != Enough::to_store || member.has_store()))
      ranked.at(count++) = {value_of(member), &member};
  }
  const auto end = ranked.begin() + static_cast<ptrdiff_t>(count);

  size_t wanted = enough == Enough::to_vouch ? membership.vouchers() : membership.quorum();
  if (enough == Enough::to_store) wanted = 2;
  bool wants_site = (enough == Enough::to_commit || enough == Enough::to_store) && membership.spans_sites();
  for (auto next = ranked.begin(); next != end; ++next) {
    std::iter_swap(next, std::max_element(next, end, [](auto& a, auto& b) { return a.first < b.first; }));
    const auto& [value, member] = *next;
    if (wanted > 0 && (member->voter || enough == Enough::to_store)) --wanted;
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
