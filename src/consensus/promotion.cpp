#include <algorithm>

#include "base/planted.h"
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

void RaftImpl::promote(Instant now, std::vector<ServerId> heirs, Testimony testimony) {
  if (!is_fenced() || is_heir()) return;
  now_ = now;
  testimony_ = std::move(testimony);
  writes_.set_forcing({std::move(heirs), promotion()});
  // The old site may have renewed a session just as its own lease ended.
  const Duration site_lease =
      planted(Bug::promote_within_site_lease) ? Duration{} : lengthened_for_drift(options_.site_lease);
  promote_at_ = planted(Bug::promote_at_once) ? now_ : now_ + site_lease + options_.promotion_wait;
}

// It bars itself, so that a leader vouches for it anew, which tells it the members.
void RaftImpl::withdraw() {
  if (!std::exchange(missed_no_promotion_, false)) return;
  raise_roll({.lines = {{self_, {writes_.admission().term, writes_.admission().index + 1}}}});
  trust_ = Trust::known_bad;
  writes_.set_state({term(), writes_.state().vote, true});
}

bool RaftImpl::is_heir() const { return is_fenced() && writes_.forcing().term == promotion(); }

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
  std::optional<Parting> parting = parting_from(dismissal.epochs);
  if (parting) parting->is_removed = true;
  return parting;
}

}  // namespace larch::consensus
