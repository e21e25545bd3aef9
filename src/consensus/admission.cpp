#include <algorithm>

#include "base/planted.h"
#include "consensus/raft_impl.h"

// Which process counts as each server. A new one is admitted only once a quorum without that server has
// witnessed a roll that bars its forerunners. Every later quorum includes one of those witnesses, and every
// message carries the sender's roll.
namespace larch::consensus {

bool RaftImpl::admits(ServerId server, Admission admission) const {
  return writes_.roll().admits(server, admission);
}

void RaftImpl::become_verified(Admission admission) {
  if (verified() || !admits(self_, admission)) return;
  trust_ = Trust::verified;
  writes_.set_state({term(), writes_.state().vote});
  writes_.start_witnessing(admission);
}

std::optional<Voucher> RaftImpl::voucher_for(const Leader& leader, ServerId id) const {
  const Progress& progress = leader.followers.at(id);
  if (progress.verified || !has_voucher(progress) || !may_vouch_for(leader, id)) return std::nullopt;
  return Voucher{progress.nonce, progress.voucher_entry};
}

void RaftImpl::heed_voucher(const Message& message, const Append& append, Follower& follower) {
  if (verified() || !append.voucher || append.voucher->nonce != nonce_ ||
      follower.accepted < append.voucher->through)
    return;
  writes_.set_state({term(), message.from});  // In place of any vote that we forgot.
  become_verified({term(), append.voucher->through});
  missed_no_promotion_ = missed_no_promotion_ || verified();
  follower.reported_synced = {};
}

// A roll from a later term waits until we are in it, or no admission of our own term would count.
void RaftImpl::heed_roll_of(const Message& message) {
  if (message.term <= term() && message.roll != writes_.roll()) raise_roll(message.roll);
}

void RaftImpl::raise_roll(const Roll& roll) {
  if (planted(Bug::count_old_process)) return;
  writes_.set_roll(writes_.roll().joined_with(roll, log_.membership()));
  if (!verified() || admits(self_, writes_.admission())) return;
  // A line of its own means a successor, whose promises this disk lacks.
  const bool replaced = std::ranges::count(writes_.roll().lines, self_, &Roll::Line::server) > 0;
  trust_ = replaced ? Trust::known_bad : Trust::unverified;
  if (replaced) missed_no_promotion_ = false;
  writes_.set_state({term(), writes_.state().vote, replaced});
  if (leading() != nullptr) step_down();
}

void RaftImpl::bar_forerunners(ServerId server, Index entry) {
  raise_roll({.lines = {{server, {term(), entry}}}});
}

// A crash can leave the entry that adds a member in our log, and its roll in no witness that we have heard.
// An addition that has committed needs nothing, since a quorum has its roll.
void RaftImpl::repeat_bar_of_addition() {
  const Index entry = log_.membership_index();
  if (entry <= commit_) return;
  for (const Member& member : log_.membership().members) {
    if (member.is_new && log_.membership_at(entry - 1).find(member.id) == nullptr)
      raise_roll({.lines = {{member.id, {log_.id_at(entry).term, entry}}}});
  }
}

void RaftImpl::force(Forcing forcing) {
  if (!leader() && leading() == nullptr) writes_.set_forcing(std::move(forcing));
}

// That server leads, or may do so with our vote. Unless it holds our forcing, the cluster has gone on without
// it.
void RaftImpl::note_heir(ServerId server, Term forced) {
  const Forcing& forcing = writes_.forcing();
  if (forcing.term && (forced != forcing.term || std::ranges::count(forcing.present, server) == 0))
    writes_.set_forcing({});
}

bool RaftImpl::has_trusted_quorum(const Tally& tally) const {
  return !is_fenced() && tally.has_trusted_quorum(log_.membership(), writes_.roll());
}

bool RaftImpl::may_admit_anew(const Tally& tally) const {
  if (is_fenced()) return is_heir() && tally.includes_all_of(writes_.forcing());
  // The electors of an old log may all agree, long after the cluster has gone on without them.
  return (tally.unanimous(log_.membership()) && !server_with_newer_log()) ||
         tally.satisfies(log_.membership(), writes_.forcing());
}

ServerId RaftImpl::server_with_newer_log() const {
  for (const auto& [server, holds] : others_hold_) {
    if (freshness(holds) > freshness(log_.last())) return server;
  }
  return {};
}

// By this log, the cluster has never had a leader.
bool RaftImpl::is_newborn() const {
  const Epoch epoch = log_.membership().epochs.current();
  return log_.last().index <= Index{1} ||
         (epoch.cause == Epoch::Cause::restore && log_.last().index == epoch.follows);
}

void RaftImpl::note_log_of(ServerId server, EntryId holds) {
  others_hold_[server] = holds;
  if (freshness(holds) > freshness(log_.last())) note_missed_founding();
}

// A first election needs every founder's vote. So this folder was formed in place of one that was lost.
void RaftImpl::note_missed_founding() {
  if (!std::exchange(is_as_formed_, false) || trust_ != Trust::unverified) return;
  trust_ = Trust::known_bad;
  writes_.set_state({term(), writes_.state().vote, true});
}

}  // namespace larch::consensus
