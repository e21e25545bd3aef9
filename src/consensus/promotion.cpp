#include <algorithm>

#include "base/planted.h"
#include "consensus/members/old_forcing.h"
#include "consensus/raft_impl.h"

// A promotion is a forced election among one site's servers, and is named by its term. Each server keeps the
// latest that it has heard of, and every message carries that. A server whose log lacks it is fenced.
namespace larch::consensus {

void RaftImpl::heed_promotion(Term promotion) {
  if (promotion <= this->promotion()) return;
  // The witness holds the term, and so shows a disk that has lost the fence.
  if (term() < promotion - 1) enter_term(promotion - 1);
  step_down();
  writes_.set_promotion(promotion);
  writes_.set_forcing({});
  parted_in_ = {};
}

// False if the sender has yet to hear of our promotion. Its term may be of another history, and means
// nothing.
bool RaftImpl::shares_promotion(const Message& message) {
  if (planted(Bug::hear_the_unfenced)) return true;
  heed_promotion(message.promotion);
  if (message.promotion == promotion()) return true;
  if (!std::holds_alternative<VoteReply>(message.body)) send(message.from, VoteReply{});
  return false;
}

void RaftImpl::promote(Instant now, std::vector<ServerId> heirs) {
  if (!is_fenced() || is_heir()) return;
  now_ = now;
  writes_.set_forcing({std::move(heirs), promotion()});
  // The old site may have renewed a session just as its own lease ended.
  const Duration site_lease =
      planted(Bug::promote_within_site_lease) ? Duration{} : lengthened_for_drift(options_.site_lease);
  promote_at_ = planted(Bug::promote_at_once) ? now_ : now_ + site_lease + options_.promotion_wait;
}

bool RaftImpl::is_heir() const { return is_fenced() && writes_.forcing().term == promotion(); }

// A forced election shows as a leap in the terms.
bool RaftImpl::may_hold_lost_writes() const {
  return parted_in_ != term() &&
         (is_fenced() || (log_.last().index && was_forced_between(log_.last().term, term())));
}

std::optional<Parting> RaftImpl::parting_from(ServerId leader, const Epochs& epochs,
                                              std::optional<Role> role) const {
  const Membership& own = log_.membership();
  const Epoch theirs = epochs.first_beyond(own.epochs).value_or(Epoch{});
  // The leader of a later term had all that was acknowledged in ours.
  if (log_.last().term < theirs.follows_term) return std::nullopt;
  // Entries of one term are of one log. Otherwise only what was committed then is sure to be shared.
  const EntryId nearest = log_.last_within({theirs.follows, theirs.follows_term});
  Parting parting{.promotion = promotion(),
                  .epoch = epochs.current().number,
                  .kept = std::min(nearest.index, theirs.follows),
                  .forced = is_fenced() ? Term{} : theirs.term,
                  .follows = theirs.follows,
                  .leader = leader,
                  .leaders_address = address_of(leader)};
  // If a forced election has lost what this server saw committed, it stops instead, with its disk as it is.
  if (!is_fenced() && (!theirs.follows_term || std::max(commit_, writes_.committed()) > parting.kept))
    return std::nullopt;
  if (nearest.term != theirs.follows_term)
    parting.kept = std::min(
        {parting.kept, theirs.committed, own.epochs.first_beyond(epochs).value_or(theirs).committed});
  const Member* leading = own.find(leader);
  // A change of members since the parting may have taken the heirs' votes away.
  const bool had_keepers = parting.forced || log_.membership_index() > parting.kept || own.spans_sites() ||
                           leading == nullptr || leading->is_elector();
  parting.is_exact = theirs.follows && parting.kept == theirs.follows && !had_keepers;
  if (planted(Bug::part_by_index)) parting.kept = std::min(log_.last().index, theirs.follows);
  const bool has_voted = is_fenced() ? role == Role::voter : writes_.forcing().term == theirs.term;
  parting.loses_deposits = !has_voted && !writes_.deposits().kept.empty() &&
                           writes_.deposits().last.escrow.term >= theirs.follows_term &&
                           !planted(Bug::part_without_deposits);
  if (parting.kept >= log_.last().index && !parting.loses_deposits) return std::nullopt;
  return parting;
}

std::optional<Dismissal> RaftImpl::dismissal_of(ServerId id) const {
  const Membership& membership = log_.membership();
  if (membership.find_any(id) != nullptr || !leader() || !verified() || !delivers() || is_fenced() ||
      applied_ < log_.membership_index())
    return std::nullopt;
  return Dismissal{log_.id_at(commit_), membership.promotion, membership.epochs};
}

std::optional<Parting> RaftImpl::on_dismissal(ServerId from, const Dismissal& dismissal) {
  if (log_.membership().find(from) == nullptr || freshness(dismissal.committed) <= freshness(log_.last()))
    return std::nullopt;
  is_removed_ = true;
  heed_promotion(dismissal.promotion);
  if (promotion() != dismissal.promotion || log_.membership().is_tiebreaker(self_)) return std::nullopt;
  std::optional<Parting> parting = parting_from(from, dismissal.epochs, std::nullopt);
  if (parting) parting->is_removed = true;
  return parting;
}

// False until this server holds nothing that the leader's history has lost.
bool RaftImpl::has_parted_with_lost(const Message& message, const Append& append) {
  if (!may_hold_lost_writes()) return true;
  if (!append.epochs) return false;
  effects_.parting = parting_from(message.from, *append.epochs, append.role);
  if (!effects_.parting) parted_in_ = term();
  return !effects_.parting;
}

}  // namespace larch::consensus
