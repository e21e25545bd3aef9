#include "consensus/disk.h"

#include <xxhash.h>

#include <algorithm>

#include "base/check.h"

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

bool Membership::is_voter(ServerId id) const {
  const Member* member = find(id);
  return member != nullptr && member->voter;
}

size_t Membership::voters() const { return std::ranges::count(members, true, &Member::voter); }

size_t Membership::quorum() const { return std::max<size_t>(2, voters() / 2 + 1); }

WriteBatch formation(const Membership& founders) {
  LARCH_CHECK(founders.voters() >= 2);
  const Entry first{.index = Index{1}, .term = Term{1}, .membership = founders};
  return {.hard_state = HardState{.term = first.term},
          .entries = {first},
          .witness = Witness{.term = first.term, .last = first.id()}};
}

Recovered::Summary Recovered::Summary::of(const Entry& entry) {
  const std::string_view payload = entry.payload.view();
  return {entry.term, static_cast<uint32_t>(payload.size()),
          static_cast<uint32_t>(XXH3_64bits(payload.data(), payload.size())) | 1};
}

void Recovered::add(const Entry& entry) {
  LARCH_CHECK(entry.index == start.index + entries.size() + 1);
  entries.push_back(Summary::of(entry));
  if (entry.membership) memberships.push_back(entry);
}

}  // namespace larch::consensus
