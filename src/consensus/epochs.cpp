#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/planted.h"
#include "consensus/members/old_forcing.h"
#include "consensus/members/standby.h"
#include "consensus/raft_impl.h"

// Where the voters may lack acknowledged writes, an epoch begins at an entry that is known to be committed,
// and replays no deposit. So all that it has is also in the history that it leaves, with the same outcome,
// and what any server holds beyond that entry is lost. Each lists that before it gives it up.
namespace larch::consensus {
namespace {

constexpr uint32_t kFormatOfCommittedEpochs = 8;

}  // namespace

Index RaftImpl::known_commit() const {
  const EntryId noted = writes_.state().committed;
  return std::max({commit_, std::min(writes_.committed(), log_.last().index),
                   log_.contains(noted) ? noted.index : Index{}});
}

// Otherwise the best log and the deposits lack nothing, as in any election. A site that is no quorum can't
// tell whether the other went on without it.
bool RaftImpl::must_begin_at_commit(const Tally& tally) const {
  const auto is_real = [&](const Member& member) {
    const auto vote = std::ranges::find(tally.votes(), member.id, &Tally::Vote::voter);
    return vote != tally.votes().end() && vote->trust != Trust::known_bad;
  };
  return is_fenced() ? !are_enough(Enough::to_agree, log_.membership(), is_real)
                     : are_enough(Enough::to_commit, log_.membership(), std::not_fn(is_real));
}

// Gives the members for the first entry after a promotion, or a forced election, in which the suspended have
// voted too. They are those that the operator was shown, even if that change is cut off.
std::optional<Membership> RaftImpl::begin_epoch(const Candidate& winner) {
  const Term forced = writes_.forcing().term;
  const Epoch before = log_.membership().epochs.current();
  if (!is_fenced() && forced <= before.term) return std::nullopt;
  Membership next =
      is_fenced() ? promoted(log_.membership(), writes_.forcing().present) : log_.membership().reinstated();
  next.promotion = promotion();

  const Index heard = log_.contains(others_commit_) ? others_commit_.index : Index{};
  // The first entry has the founders.
  const Index committed = std::max({known_commit(), heard, before.committed, Index{1}});
  const bool cuts = must_begin_at_commit(winner.tally);
  const bool keeps_all = !cuts || planted(Bug::keep_uncommitted_in_epoch);
  const EntryId follows = keeps_all ? log_.last() : log_.id_at(std::min(committed, log_.last().index));
  Epoch& epoch = next.epochs.begin(is_fenced() ? Epoch::Cause::promotion : Epoch::Cause::forced_election,
                                   follows.index, forced, time_of_forced(forced));
  epoch.follows_term = follows.term;
  epoch.committed = cuts ? follows.index : std::min(commit_, follows.index - 1);
  LARCH_CHECK(follows.index >= commit_ && epoch.begins_at_commit() == cuts);
  if (!cuts) return next;

  list_tail(epoch, follows.index, /*is_exact=*/true, recover_deposits(winner));
  if (follows.index < log_.last().index) {
    log_.cut_from(follows.index + 1);
    writes_.cut_after(follows);
  }
  return next;
}

void RaftImpl::list_tail(const Epoch& epoch, Index kept, bool is_exact, std::vector<Deposit> deposits) {
  LARCH_CHECK(delivered_ <= kept);
  if ((kept == log_.last().index && deposits.empty()) || planted(Bug::cut_without_listing)) return;
  writes_.list_tail({.promotion = promotion(),
                     .epoch = epoch.number,
                     .kept = kept,
                     .is_exact = is_exact,
                     .forced = epoch.cause == Epoch::Cause::promotion ? Term{} : epoch.term,
                     .committed = std::max(kept, known_commit())},
                    log_.last().index, std::move(deposits));
}

// A forced election shows as a leap in the terms.
bool RaftImpl::may_hold_lost_writes() const {
  return parted_in_ != term() &&
         (is_fenced() || (log_.last().index && was_forced_between(log_.last().term, term())));
}

std::optional<Parting> RaftImpl::parting_from(const Epochs& epochs) const {
  const Epochs& own = log_.membership().epochs;
  const Epoch theirs = epochs.first_beyond(own).value_or(Epoch{});
  // The leader of a later term had all that was acknowledged in ours.
  if (log_.last().term < theirs.follows_term) return std::nullopt;
  // Entries of one term are of one log. Otherwise only what was committed then is sure to be shared.
  const EntryId nearest = log_.last_within({theirs.follows, theirs.follows_term});
  Parting parting{.promotion = promotion(),
                  .epoch = epochs.current().number,
                  .kept = std::min(nearest.index, theirs.follows),
                  .forced = is_fenced() ? Term{} : theirs.term,
                  .committed = known_commit()};
  // A forced election that kept a quorum's log and deposits loses nothing, unless one of those disks was old.
  // A server that has seen that for itself stops, with its disk as it is.
  // Before format 8, the last release may have begun that epoch, and kept a log that lacked writes.
  const bool lost_nothing =
      parting.committed <= parting.kept && log_.membership().format >= kFormatOfCommittedEpochs;
  if (!is_fenced() && !theirs.begins_at_commit() &&
      (!theirs.follows_term || lost_nothing || std::max(commit_, writes_.committed()) > parting.kept))
    return std::nullopt;
  if (nearest.term != theirs.follows_term)
    parting.kept =
        std::min({parting.kept, theirs.committed, own.first_beyond(epochs).value_or(theirs).committed});
  // A keeper that is behind can't tell which of its deposits are in the entries that it lacks.
  parting.is_exact = theirs.begins_at_commit() && parting.kept == theirs.follows;
  parting.loses_deposits = !writes_.deposits().kept.empty() &&
                           writes_.deposits().last.escrow.term >= theirs.follows_term &&
                           !planted(Bug::part_without_deposits);
  if (parting.kept >= log_.last().index && !parting.loses_deposits) return std::nullopt;
  return parting;
}

// False until this server holds nothing that the leader's history has lost, or has listed it.
bool RaftImpl::has_parted_with_lost(const Append& append) {
  if (!may_hold_lost_writes()) return !writes_.is_listing();
  if (!append.epochs) return false;
  const Epoch epoch = append.epochs->current();
  const std::optional<Parting> parting = parting_from(*append.epochs);
  if (parting &&
      (writes_.forcing().term != epoch.term || std::max(commit_, writes_.committed()) > parting->kept)) {
    effects_.parting = parting;
    return false;
  }
  // Its deposits went with its vote, and the winner has listed or replayed them. A keeper that is behind
  // couldn't tell which survived. An epoch that it has missed is another matter.
  const bool has_missed_one = append.epochs->first_beyond(log_.membership().epochs) != epoch;
  if (parting && (has_missed_one ||
                  (epoch.begins_at_commit() && (parting->is_exact || parting->kept < log_.last().index))))
    list_tail(epoch, parting->kept, parting->is_exact, writes_.deposits().kept);
  parted_in_ = term();
  return !writes_.is_listing();
}

}  // namespace larch::consensus
