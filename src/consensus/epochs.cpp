#include <algorithm>
#include <set>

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

constexpr unsigned kMostTriesToReachEpoch = 3;

AllReplayed calls_in(const std::vector<Deposit>& deposits) {
  std::set<Replayed> calls;
  for (const Deposit& deposit : deposits) calls.insert({deposit.session, deposit.number});
  if (calls.size() > Replayed::kMost) return std::nullopt;
  return std::vector(calls.begin(), calls.end());
}

}  // namespace

Index RaftImpl::known_commit() const {
  const EntryId noted = writes_.state().committed;
  return std::max({commit_, std::min(writes_.committed(), log_.last().index),
                   log_.contains(noted) ? noted.index : Index{}});
}

Index RaftImpl::commit_heard_of() const {
  return log_.contains(others_commit_) ? others_commit_.index : Index{};
}

// If those voters' disks are what they seem, the best log and the deposits do.
bool RaftImpl::lacks_no_write(const std::vector<ServerId>& sound) const {
  const Index committed = std::max(known_commit(), commit_heard_of());
  if (is_fenced())
    return hold_every_write(log_.membership(), log_.membership_index() <= committed, sound, testimony_);
  return !are_enough(Enough::to_commit, log_.membership(),
                     [&](const Member& member) { return std::ranges::count(sound, member.id) == 0; });
}

// A cut at a commit that was never stored could give up hours of writes.
bool RaftImpl::must_begin_at_commit(const Tally& tally) const {
  std::vector<ServerId> real;
  for (const Tally::Vote& vote : tally.votes()) {
    if (vote.trust != Trust::known_bad) real.push_back(vote.voter);
  }
  return knows_commit_ && !lacks_no_write(real);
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

  // The first entry has the founders.
  const Index committed = std::max({known_commit(), commit_heard_of(), before.committed, Index{1}});
  const bool cuts = must_begin_at_commit(winner.tally);
  const bool keeps_all = !cuts || planted(Bug::keep_uncommitted_in_epoch);
  const EntryId follows = keeps_all ? log_.last() : log_.id_at(std::min(committed, log_.last().index));
  Epoch& epoch = next.epochs.begin(is_fenced() ? Epoch::Cause::promotion : Epoch::Cause::forced_election,
                                   follows.index, forced, time_of_forced(forced));
  epoch.follows_term = follows.term;
  epoch.committed = cuts ? follows.index : std::min(commit_, follows.index - 1);
  LARCH_CHECK(follows.index >= commit_ && epoch.begins_at_commit() == cuts);
  // The election itself has barred every process, so only the poll shows who was verified.
  std::vector<ServerId> were_verified;
  for (const Tally::Vote& polled : winner.polled.votes()) {
    if (polled.trust == Trust::verified &&
        std::ranges::count(winner.tally.votes(), polled.nonce, &Tally::Vote::nonce) > 0)
      were_verified.push_back(polled.voter);
  }
  const bool is_proven = is_fenced() ? lacks_no_write(were_verified)
                                     : hold_every_write(log_.membership(), false, were_verified, {});
  epoch.lost_nothing = {!cuts && next.format >= kFormatOfCommittedEpochs &&
                        (winner.tally.unanimous(log_.membership()) || is_proven)};
  next.replayed = {};
  if (!cuts && is_fenced() && !epoch.lost_nothing.value && next.format >= kFormatOfProofs)
    next.replayed = {calls_in(recover_deposits(winner))};
  if (!cuts) return next;

  list_tail({.promotion = promotion(),
             .epoch = epoch.number,
             .kept = follows.index,
             .is_exact = true,
             .forced = is_fenced() ? Term{} : forced,
             .committed = follows.index,
             .own_epoch = before.term,
             .next_epoch = forced,
             .last_term = last_term_held()},
            recover_deposits(winner));
  if (follows.index < log_.last().index) {
    log_.cut_from(follows.index + 1);
    writes_.cut_after(follows);
  }
  return next;
}

void RaftImpl::list_tail(const Parting& parting, std::vector<Deposit> deposits) {
  LARCH_CHECK(delivered_ <= parting.kept && parting.kept <= log_.last().index);
  if ((parting.kept == log_.last().index && deposits.empty()) || planted(Bug::cut_without_listing)) return;
  writes_.list_tail(parting, log_.last().index, std::move(deposits));
}

Term RaftImpl::last_term_held() const {
  const Deposits& deposits = writes_.deposits();
  return std::max(log_.last().term, deposits.kept.empty() ? Term{} : deposits.last.escrow.term);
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
  if ((theirs.begins_at_commit() ? last_term_held() : log_.last().term) < theirs.follows_term)
    return std::nullopt;
  const std::optional<Epoch> overtaken = own.first_beyond(epochs);
  if (theirs.lost_nothing.value && !overtaken && known_commit() <= theirs.follows) return std::nullopt;
  // Entries of one term are of one log. Otherwise only what was committed then is sure to be shared.
  const EntryId nearest = log_.last_within({theirs.follows, theirs.follows_term});
  Parting parting{.promotion = promotion(),
                  .epoch = epochs.current().number,
                  .kept = std::min(nearest.index, theirs.follows),
                  .forced = is_fenced() ? Term{} : theirs.term,
                  .committed = known_commit(),
                  .own_epoch = own.current().term,
                  .next_epoch = theirs.term,
                  .last_term = last_term_held(),
                  .keeps_fence = {log_.membership().format >= kFormatOfProofs &&
                                  (trust_ != Trust::known_bad || writes_.state().keeps_fence)}};
  // A forced election that kept a quorum's log and deposits loses nothing, unless one of those disks was old.
  // A server that has seen that for itself stops, with its disk as it is.
  // Before format 8, the last release may have begun that epoch, and kept a log that lacked writes.
  const bool lost_nothing =
      parting.committed <= parting.kept && log_.membership().format >= kFormatOfCommittedEpochs;
  if (!is_fenced() && !theirs.begins_at_commit() &&
      (!theirs.follows_term || lost_nothing || std::max(commit_, writes_.committed()) > parting.kept))
    return std::nullopt;
  if (nearest.term != theirs.follows_term)
    parting.kept = std::min({parting.kept, theirs.committed, overtaken.value_or(theirs).committed});
  // A keeper that is behind can't tell which of its deposits are in the entries that it lacks. But no other
  // history has a write of an epoch that it overtook.
  parting.is_exact = (theirs.begins_at_commit() && parting.kept == theirs.follows) ||
                     (overtaken && overtaken->begins_at_commit() && parting.kept == overtaken->follows);
  parting.loses_deposits = !writes_.deposits().kept.empty() &&
                           writes_.deposits().last.escrow.term >= theirs.follows_term &&
                           !planted(Bug::part_without_deposits);
  if (parting.kept >= log_.last().index && !parting.loses_deposits) return std::nullopt;
  return parting;
}

// Only the state at which an epoch began shows which deposits had applied by then. So a keeper that is behind
// first brings its store just that far. True too if it can't, as when nobody has those entries any more.
bool RaftImpl::has_reached_start_of(const Epochs& epochs, ServerId leader) {
  const Epochs& own = log_.membership().epochs;
  const Epoch next = epochs.first_beyond(own).value_or(Epoch{});
  if (!parting_from(epochs) || own.first_beyond(epochs) || last_term_held() != next.follows_term ||
      freshness(log_.last()) >= freshness({next.follows, next.follows_term}) || has_damaged_store() ||
      planted(Bug::list_deposits_from_behind))
    return true;
  if (fetch_ != Fetch::none) return false;
  if (tries_to_reach_epoch_ == kMostTriesToReachEpoch) return true;
  commit_ = std::max(commit_, Index{1});  // An empty store can only be copied.
  if (!delivered_ || now_ < fetch_again_at_) return false;
  ++tries_to_reach_epoch_;
  start_fetch(leader, next.follows, /*ends_there=*/true);
  return false;
}

// False until this server holds nothing that the leader's history has lost, or has listed it.
bool RaftImpl::has_parted_with_lost(ServerId leader, const Append& append) {
  if (!may_hold_lost_writes()) return !writes_.is_listing();
  if (!append.epochs) return false;
  const Epoch epoch = append.epochs->current();
  const bool has_voted = writes_.forcing().term == epoch.term;
  const bool has_missed_one = append.epochs->first_beyond(log_.membership().epochs) != epoch;
  if ((!has_voted || has_missed_one) && !has_reached_start_of(*append.epochs, leader)) return false;
  std::optional<Parting> parting = parting_from(*append.epochs);
  if (parting && !has_missed_one && parting->kept == epoch.follows && !planted(Bug::list_replayed_calls))
    parting->replayed = {append.replayed};
  if (parting && (!has_voted || std::max(commit_, writes_.committed()) > parting->kept)) {
    effects_.parting = parting;
    return false;
  }
  // Its deposits went with its vote, and the winner has listed or replayed them. A keeper that is behind
  // couldn't tell which survived. An epoch that it has missed is another matter.
  if (parting && (has_missed_one ||
                  (epoch.begins_at_commit() && (parting->is_exact || parting->kept < log_.last().index)))) {
    parting->forced = epoch.cause == Epoch::Cause::promotion ? Term{} : epoch.term;
    list_tail(*parting, writes_.deposits().kept);
  }
  parted_in_ = term();
  return !writes_.is_listing();
}

}  // namespace larch::consensus
