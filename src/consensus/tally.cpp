#include "consensus/tally.h"

#include <algorithm>

namespace larch::consensus {

void Tally::add(const Vote& vote) {
  std::erase_if(votes_, [&](const Vote& earlier) { return earlier.voter == vote.voter; });
  votes_.push_back(vote);
}

size_t Tally::count(const Membership& membership, Trust trust) const {
  return std::ranges::count_if(
      votes_, [&](const Vote& vote) { return vote.trust == trust && membership.is_voter(vote.voter); });
}

bool Tally::unanimous(const Membership& membership) const {
  const size_t bad = count(membership, Trust::known_bad);
  const size_t all = count(membership, Trust::verified) + count(membership, Trust::unverified) + bad;
  return all == membership.voters() && all >= membership.quorum() && bad < membership.quorum();
}

bool Tally::wins(const Membership& membership) const {
  return count(membership, Trust::verified) >= membership.quorum() || unanimous(membership);
}

}  // namespace larch::consensus
