#include <algorithm>

#include "base/planted.h"
#include "consensus/members/standby.h"
#include "consensus/raft_impl.h"

// A promotion is a forced election among one site's servers, and is named by its term. Each server keeps the
// latest that it has heard of, and every message carries that. A server whose log lacks it is fenced.
namespace larch::consensus {

void RaftImpl::heed_promotion(Term promotion) {
  if (promotion <= this->promotion()) return;
  step_down();
  writes_.set_promotion(promotion);
  writes_.set_forcing({});
  has_parted_ = false;
  for (auto& [id, contact] : contacts_) contact.heard_before_promotion = contact.heard;
}

// False if the sender has yet to hear of our promotion. Its term may be of another history, and means
// nothing.
bool RaftImpl::shares_promotion(const Message& message) {
  heed_promotion(message.promotion);
  if (message.promotion == promotion() || planted(Bug::hear_the_unfenced)) return true;
  send(message.from, VoteReply{});
  return false;
}

Instant RaftImpl::last_heard(ServerId id, Term before) const {
  const auto contact = contacts_.find(id);
  if (contact == contacts_.end()) return kLongAgo;
  return before == promotion() ? contact->second.heard_before_promotion : contact->second.heard;
}

void RaftImpl::promote(Instant now, std::vector<ServerId> heirs) {
  if (!is_fenced() || is_heir()) return;
  now_ = now;
  writes_.set_forcing({std::move(heirs), promotion()});
  promote_at_ = planted(Bug::promote_at_once) ? now_ : now_ + options_.promotion_wait;
}

bool RaftImpl::is_heir() const { return is_fenced() && writes_.forcing().term == promotion(); }

// Whoever a promotion did not fence was off then. So a server that has run since it last knew of no promotion
// needs to ask nobody, and nor does one whose cluster has never had a leader.
std::string RaftImpl::standby_to_ask() const {
  const Epoch epoch = log_.membership().epochs.current();
  const bool is_newborn = log_.last().index <= Index{1} ||
                          (epoch.cause == Epoch::Cause::restore && log_.last().index == epoch.follows);
  if (missed_no_promotion_ || is_newborn || is_fenced() || planted(Bug::restart_without_asking)) return "";
  std::set<ServerId> unaware = unaware_;
  if (trust_ != Trust::known_bad) unaware.insert(self_);
  return doubtful_standby(log_.membership(), unaware);
}

void RaftImpl::note_no_promotion(const Message& message, const VoteReply& reply) {
  if (reply.missed_no_promotion) missed_no_promotion_ = true;
  if (message.trust != Trust::known_bad || planted(Bug::ask_an_empty_standby)) unaware_.insert(message.from);
}

// False until this server holds nothing that the leader's history has lost.
bool RaftImpl::has_parted_with_lost(const Append& append) {
  if (!is_fenced() || has_parted_) return true;
  if (!append.epochs) return false;
  const Epochs& own = log_.membership().epochs;
  const Epoch theirs = append.epochs->first_beyond(own).value_or(Epoch{});
  // Entries of one term are of one log. Otherwise only what was committed then is sure to be shared.
  const EntryId nearest = log_.last_within({theirs.follows, theirs.follows_term});
  Parting parting{.promotion = promotion(),
                  .epoch = append.epochs->current().number,
                  .kept = std::min(nearest.index, theirs.follows),
                  .is_exact = nearest.term == theirs.follows_term};
  if (!parting.is_exact)
    parting.kept = std::min(
        {parting.kept, theirs.committed, own.first_beyond(*append.epochs).value_or(theirs).committed});
  if (planted(Bug::part_by_index)) parting.kept = std::min(log_.last().index - 1, theirs.follows);
  // An heir's deposits went with its vote, and a shorter log's may be in the entries that it lacks.
  parting.loses_deposits = append.role != Role::voter && log_.last().index >= theirs.follows &&
                           !writes_.deposits().kept.empty() && !planted(Bug::part_without_deposits);
  has_parted_ = parting.kept >= log_.last().index && !parting.loses_deposits;
  if (!has_parted_) effects_.parting = parting;
  return has_parted_;
}

}  // namespace larch::consensus
