#include "consensus/members/tally.h"

#include <algorithm>

#include "base/planted.h"
#include "consensus/members/quorums.h"

namespace larch::consensus {

bool could_be_quorum(const Membership& membership, const std::vector<ServerId>& bad) {
  const auto is_bad = [&](const Member& member) { return std::ranges::count(bad, member.id) > 0; };
  if (membership.is_steady) return are_enough(Enough::to_agree, membership, is_bad);
  // The quorum may be of a membership that is one change further on. From an even number of voters, a
  // promotion leaves it as large as it was, and a removal makes it smaller.
  size_t voters = 0;
  size_t learners = 0;
  for (const Member& member : membership.electors()) {
    if (!is_bad(member)) continue;
    if (membership.is_voter(member.id)) {
      ++voters;
    } else if (!member.is_new && membership.voters() % 2 == 0) {
      ++learners;
    }
  }
  return (voters >= least_quorum(membership.voters()) && !membership.has_suspended_voter()) ||
         voters + learners >= membership.quorum();
}

void Tally::add(const Vote& vote) {
  std::erase_if(votes_, [&](const Vote& earlier) { return earlier.voter == vote.voter; });
  votes_.push_back(vote);
}

bool Tally::unanimous(const Membership& membership) const {
  std::vector<ServerId> bad;
  bool lacks_one = false;
  for (const Member& member : membership.electors()) {
    const auto vote = std::ranges::find(votes_, member.id, &Vote::voter);
    const bool is_spared = membership.may_elect_without(member) || planted(Bug::elect_while_votes_change);
    if (vote == votes_.end() && !is_spared) return false;
    lacks_one = lacks_one || vote == votes_.end();
    const bool never_voted = member.is_new && membership.is_steady;
    if (vote != votes_.end() && vote->trust == Trust::known_bad && !never_voted) bad.push_back(member.id);
  }
  // An empty server may have been removed long ago, and then the other's disk could be the one bad one.
  return lacks_one && !planted(Bug::elect_beside_an_empty_disk) ? bad.empty()
                                                                : !could_be_quorum(membership, bad);
}

bool Tally::has_trusted_quorum(const Membership& membership, const Roll& roll) const {
  const size_t trusted = std::ranges::count_if(votes_, [&](const Vote& vote) {
    return vote.trust == Trust::verified && roll.admits(vote.voter, vote.admission) &&
           membership.is_voter(vote.voter);
  });
  return trusted >= membership.vouchers() && has_quorum(membership);
}

bool Tally::has_quorum(const Membership& membership) const {
  return are_enough(Enough::to_agree, membership, [&](const Member& member) {
    return std::ranges::count(votes_, member.id, &Vote::voter) > 0;
  });
}

bool Tally::satisfies(const Membership& membership, const Forcing& forcing) const {
  return forcing.term && has_quorum(membership.reinstated()) && includes_all_of(forcing);
}

bool Tally::includes_all_of(const Forcing& forcing) const {
  return std::ranges::all_of(forcing.present, [&](ServerId id) {
    const auto vote = std::ranges::find(votes_, id, &Vote::voter);
    return vote != votes_.end() && vote->forced == forcing.term;
  });
}

}  // namespace larch::consensus
