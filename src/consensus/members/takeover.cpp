#include "consensus/members/takeover.h"

#include "base/planted.h"
#include "consensus/members/quorums.h"
#include "consensus/members/tally.h"

namespace larch::consensus {

bool hold_every_write(const Membership& membership, bool is_committed, const std::vector<ServerId>& heirs,
                      const Testimony& testimony) {
  const auto is_heir = [&](const Member& member) { return std::ranges::count(heirs, member.id) > 0; };
  if (are_enough(Enough::to_agree, membership, is_heir)) return true;

  const auto is_unheard = [&](const Member& member) {
    return !is_heir(member) && std::ranges::count(testimony.not_ahead, member.id) == 0;
  };
  std::vector<ServerId> unheard;
  for (const Member& member : membership.members) {
    if (is_unheard(member)) unheard.push_back(member.id);
  }
  const bool members_stood = (testimony.knows_no_change && membership.format >= kFormatOfProofs) ||
                             !could_be_quorum(membership.reinstated(), unheard);
  // Only an heir's deposits are replayed, and an arbiter keeps none.
  const auto could_keep_unseen = [&](const Member& member) { return member.has_store() && !is_heir(member); };
  return ((is_committed && members_stood) || planted(Bug::keep_log_without_proof)) &&
         !are_enough(Enough::to_commit, membership, is_unheard) &&
         !are_enough(Enough::to_commit, membership, could_keep_unseen);
}

Missed missed_by(const Membership& older, const Membership& newer) {
  if (planted(Bug::pass_later_history)) return Missed::nothing;
  if (newer.epochs.current().term > older.epochs.current().term) return Missed::epoch;
  return newer.members != older.members ? Missed::members : Missed::nothing;
}

}  // namespace larch::consensus
