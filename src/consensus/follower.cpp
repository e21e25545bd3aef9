#include <algorithm>
#include <utility>

#include "base/check.h"
#include "consensus/raft_impl.h"

namespace larch::consensus {
namespace {

constexpr Duration kHungDisk = 5s;
bool well_formed(const Append& append, Term term) {
  EntryId previous = append.previous;
  for (const Entry& entry : append.entries) {
    if (entry.index != previous.index + 1 || entry.term < previous.term) return false;
    if (entry.membership && entry.membership->members.size() > kMaxMembers) return false;
    previous = entry.id();
  }
  if (append.oldest &&
      (!append.earliest || append.earliest->index < append.previous.index || append.earliest->term > term ||
       append.earliest->membership.members.size() > kMaxMembers))
    return false;
  return previous.term <= term;
}

}  // namespace

// Makes the promise that the sender's lease rests on. Null if the sender doesn't lead.
Follower* RaftImpl::follow(const Message& message, Duration sent) {
  if (message.term < term()) send(message.from, VoteReply{});  // Only to tell it our term.
  if (message.term < term() || leading() != nullptr) return nullptr;
  if (std::holds_alternative<Candidate>(role_)) step_down();

  auto& follower = std::get<Follower>(role_);
  follower.leader = message.from;
  follower.latest_sent = std::max(follower.latest_sent, sent);
  promised_until_ = now_ + options_.election_timeout;
  leases_end_ = now_ + lengthened_for_drift(options_.lease);
  postpone_standing();
  end_polling();
  note_heir(message.from, message.forced);
  note_recovery_from_try();
  return &follower;
}

void RaftImpl::on(const Message& message, const Beat& beat) {
  if (Follower* follower = follow(message, beat.sent)) follower->reply_due = now_;
}

void RaftImpl::on(const Message& message, const Append& append) {
  Follower* const following = well_formed(append, term()) ? follow(message, append.sent) : nullptr;
  if (following == nullptr) return;
  Follower& follower = *following;
  if (append.role == Role::tiebreaker) return follow_as_tiebreaker(message, append, follower);
  if (append.role) is_arbiter_ = append.role == Role::arbiter;
  if (append.role != Role::replica) note_missed_founding();
  is_as_formed_ = false;

  if (!has_parted_with_lost(message.from, append)) {
    follower.reply_due = now_;
    return;
  }
  if (contradicts_commit(append.previous, append.commit)) return;
  if (!log_.contains(append.previous)) return refuse(message, append, follower);
  if (has_twin(append.previous.index, append.checksum) || !store_entries(append)) return;
  follower.accepted = std::max(follower.accepted, append.previous.index + append.entries.size());
  writes_.note_committed(std::min(append.commit, follower.accepted));
  commit_ = std::max(commit_, std::min(append.commit, follower.accepted));
  if (log_.id_at(commit_).term == term()) ran_since_serving_ = true;
  // The sync sends the reply to entries. If that is slow, the leader's lease still needs one.
  follower.reply_due =
      std::min(follower.reply_due, append.entries.empty() ? now_ : now_ + options_.heartbeat);

  heed_voucher(message, append, follower);
  stored_ = append.stored;
  if (is_arbiter_) shed_log();
  // Only from a leader that has shown that it has all that our store had.
  if (has_damaged_store() && follower.accepted >= delivered_ && may_fetch(append))
    start_fetch(message.from, delivered_);
}

// The store may be ahead of our term, and then the sender may be a deposed leader that lacks some of what it
// holds. That is no contradiction until the sender calls its own entry committed.
bool RaftImpl::contradicts_commit(EntryId theirs, Index their_commit) {
  const Index sure = std::max(writes_.committed(), std::min(commit_, their_commit));
  if (theirs.index > std::min(sure, log_.last().index)) return false;
  if (theirs.index < log_.start().index ? theirs.term <= log_.start().term : log_.contains(theirs))
    return false;
  effects_.contradicted = theirs.index;
  return true;
}

// A leader that was put back to a snapshot of its memory makes a second entry with the same index and term.
bool RaftImpl::has_twin(Index index, uint32_t their_checksum) {
  if (!log_.differs_at(index, their_checksum)) return false;
  effects_.contradicted = index;
  effects_.by_twin = true;
  return true;
}

// A copy of the leader's store replaces ours, and no entries are left to compare. Only terms and epochs are.
bool RaftImpl::copy_may_lose_writes(EntryId their_start, const Epochs& their_epochs) {
  // What is beyond the commit has been listed, unless the epoch lost nothing.
  const EntryId held =
      log_.membership().format >= kFormatOfCommittedEpochs ? log_.id_at(known_commit()) : log_.last();
  if (log_.id_at(commit_).term > their_start.term) {
    effects_.contradicted = commit_;
  } else if (held.index && their_epochs.may_have_forced_out(held.index, held.term, their_start.term)) {
    effects_.contradicted = log_.last().index;
    effects_.by_forcing = true;
  }
  return effects_.contradicted.has_value();
}

bool RaftImpl::store_entries(const Append& append) {
  for (const Entry& entry : append.entries) {
    if (log_.contains(entry.id())) {
      if (has_twin(entry.index, Recovered::Summary::of(entry).checksum)) return false;
      continue;
    }
    if (contradicts_commit(entry.id(), append.commit) || entry.index <= commit_) return false;
    if (entry.index <= log_.last().index) {
      LARCH_CHECK(entry.index > delivered_);
      log_.cut_from(entry.index);
      writes_.cut_after(log_.last());
    }
    log_.append(entry);
    writes_.append(entry);
  }
  return true;
}

void RaftImpl::refuse(const Message& message, const Append& append, Follower& follower) {
  follower.mismatch = Mismatch{append.previous.index, log_.last_within(append.previous)};
  follower.reply_due = now_;
  if (!append.oldest || !append.earliest || append.previous.index <= commit_) return;
  if (!(is_arbiter_ ? fetch_ == Fetch::none : may_fetch(append)) ||
      copy_may_lose_writes(append.previous, append.earliest->membership.epochs))
    return;
  is_arbiter_ ? skip_to(*append.earliest) : start_fetch(message.from, append.previous.index);
}

void RaftImpl::answer_leader(Follower& follower) {
  if (follower.vote && writes_.state_synced()) {
    effects_.messages.push_back(std::move(*follower.vote));
    follower.vote.reset();
    postpone_standing();  // However long the sync took, the candidate gets its chance.
  }
  if (!follower.leader) return;
  // An entry may vouch for a server, so it counts only with the roll that came with it.
  const Index on_disk =
      std::min(follower.accepted, writes_.roll_witnessed() ? synced() : follower.reported_synced);
  if (on_disk <= follower.reported_synced && !due(follower.reply_due)) return;
  send(follower.leader, AppendReply{.accepted = follower.accepted,
                                    .synced = on_disk,
                                    .sent = follower.latest_sent,
                                    .mismatch = std::exchange(follower.mismatch, std::nullopt),
                                    .short_of_space = short_of_space_,
                                    .applied = applied_,
                                    .checksum = log_.checksum_at(on_disk),
                                    .poller = std::exchange(follower.poller, {}),
                                    .disk_hangs = writes_.busy_since() <= now_ - kHungDisk,
                                    .store = store_health(),
                                    .is_fenced = may_hold_lost_writes(),
                                    .is_overfull = is_overfull(),
                                    .grants = writes_.state_synced(),
                                    .missed_no_promotion = missed_no_promotion_,
                                    .ran_since_serving = ran_since_serving_,
                                    .keeps_fence = writes_.state().keeps_fence});
  follower.reported_synced = on_disk;
  follower.reply_due = kNever;
}

}  // namespace larch::consensus
