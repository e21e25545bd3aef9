#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "consensus/raft_impl.h"

namespace larch::consensus {
namespace {

constexpr int kFollowersSyncsInAStall = 4;
constexpr Duration kStallToTryTheSilent = 3s;
constexpr Duration kPollIsNews = 2s;
constexpr Duration kGatheringForReplica = 10ms;
constexpr Duration kLateCommit = 250ms;
constexpr Duration kPatienceWithLateCommits = 1s;
constexpr Duration kBetweenTriesOfTheSilent = 60s;

}  // namespace

// NOLINTNEXTLINE(performance-unnecessary-value-param): the role that it came from ends here.
void RaftImpl::become_leader(Candidate winner) {
  const Tally& tally = winner.tally;
  note_heir(self_, winner.admits_anew ? writes_.forcing().term : Term{});
  const std::optional<Membership> forced = winner.admits_anew ? begin_epoch(winner) : std::nullopt;
  end_polling();
  if (is_newborn()) ran_since_serving_ = true;  // Its standby may be waiting for a copy.
  const bool replays =
      !forced || !forced->epochs.current().begins_at_commit() || planted(Bug::replay_into_epoch);
  const std::vector<Deposit> deposits = recover_deposits(winner);
  Payload recovered = replays && !deposits.empty() ? recovery_.join(deposits) : Payload();
  LARCH_CHECK(winner.own_vote_synced && log_.last().term < term());  // Nobody leads a term twice.
  Leader& leader = role_.emplace<Leader>(Leader{.term_start = log_.last().index + 1,
                                                .elected = now_,
                                                .earlier_leases_ended = winner.leases_ended,
                                                .agreed = commit_,
                                                .steady_from = now_ + kSteadyAfter});
  track_members(leader);
  extend_site_lease(leader);
  repeat_bar_of_addition();
  append(std::move(recovered), forced);
  if (log_.has_recovery_after(commit_) && !planted(Bug::recover_at_once))
    leader.commits_from = winner.leases_ended + recovery_.wait;
  if (!winner.admits_anew) {
    if (!verified()) bar_forerunners(self_, leader.term_start);
    return;
  }
  become_verified({term(), leader.term_start});
  for (const Tally::Vote& vote : tally.votes()) {
    if (vote.voter == self_) continue;
    Progress& progress = leader.followers.at(vote.voter);
    progress.nonce = vote.nonce;
    progress.voucher_entry = leader.term_start;
    progress.admitted_by_election = true;
  }
}

Index RaftImpl::append(Payload payload, std::optional<Membership> membership) {
  LARCH_CHECK(leading() != nullptr && writes_.state().vote == self_);
  const bool has_new_grantors = membership && membership->grantors != log_.membership().grantors;
  if (membership && membership->format >= kFormatOfProofs)
    membership->changes = {log_.membership().changes.value + 1};
  const Entry entry{log_.last().index + 1, term(), std::move(payload), std::move(membership)};
  log_.append(entry);
  writes_.append(entry);
  if (entry.membership) {
    auto& leader = std::get<Leader>(role_);
    close_escrow(leader);
    track_members(leader);
    if (has_new_grantors) leader.granted_from = kLongAgo;
    extend_site_lease(leader);
  }
  return entry.index;
}

void RaftImpl::on(const Message& message, const AppendReply& reply) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr || message.term != term() || !leader->followers.contains(message.from)) return;
  if (reply.synced > reply.accepted || reply.accepted > log_.last().index || Instant(reply.sent) > now_)
    return;
  // We were put back to a snapshot, and it has our entry's twin. It stops at the next Append.
  if (log_.differs_at(reply.synced, reply.checksum)) return;

  Progress& progress = leader->followers.at(message.from);
  if ((progress.nonce && progress.nonce != message.nonce) ||
      (progress.verified
           ? !admits(message.from, progress.admission)
           : progress.voucher_entry && !admits(message.from, {term(), progress.voucher_entry}))) {
    // It has restarted, perhaps with another disk, or must be admitted again.
    const Instant granted = progress.grant.is_sure ? progress.grant.from : kLongAgo;
    progress = Progress{.next = progress.next, .probing = true, .forerunner_granted = granted};
    if (std::ranges::count(leader->escrow.keepers, message.from) > 0) close_escrow(*leader);
  }
  progress.nonce = message.nonce;
  progress.first_heard = std::min(progress.first_heard, now_);
  progress.last_reply = now_;
  progress.beat_due = std::max(progress.beat_due, Instant(reply.sent) + 2 * options_.heartbeat);
  progress.short_of_space = reply.short_of_space;
  progress.disk_hangs = reply.disk_hangs;
  progress.is_fenced = reply.is_fenced;
  progress.is_overfull = reply.is_overfull;
  progress.applied = reply.applied;
  progress.store = reply.store;
  if (leader->followers.contains(reply.poller))
    leader->followers.at(reply.poller).seen_polling[message.from] = now_;
  progress.unanswered_since = kNever;
  progress.accepted = std::max(progress.accepted, reply.accepted);
  progress.synced = std::max(progress.synced, reply.synced);
  progress.answers.on_synced(now_, progress.synced);
  if (reply.accepted) progress.window_start = progress.synced;

  if (progress.accepted + 1 >= progress.next && (progress.accepted || !reply.mismatch)) {
    progress.next = progress.accepted + 1;
    progress.probing = false;
  }
  if (reply.mismatch) rewind(progress, *reply.mismatch);

  progress.ran_since_serving = reply.ran_since_serving;
  progress.grant.has_lost_data = message.trust == Trust::known_bad && !reply.keeps_fence;
  if (reply.grants) {
    progress.grant.from = std::max(progress.grant.from, Instant(reply.sent));
    progress.grant.is_sure = reply.missed_no_promotion;
  }
  extend_site_lease(*leader);
  if (message.trust == Trust::verified) {
    progress.verified = true;
    progress.admission = message.admission;
    progress.counted = std::max(progress.counted, reply.synced);
    progress.promised_from = std::max(progress.promised_from, Instant(reply.sent));
    advance_commit(*leader);
    extend_lease(*leader);
  } else if (!progress.verified && !progress.voucher_entry && !leader->transfer &&
             hears_verified(Enough::to_vouch, *leader)) {
    // Without those it could not be admitted, and its forerunner may yet come back.
    progress.voucher_entry = append({});
    bar_forerunners(message.from, progress.voucher_entry);
  }
}

void RaftImpl::rewind(Progress& progress, const Mismatch& mismatch) {
  // It may refuse what it had accepted, if a copy of a store has since taken its log's start past that.
  const Index furthest = std::max(mismatch.refused, mismatch.hint.index);
  const bool stale = progress.probing ? mismatch.refused + 1 != progress.next
                                      : progress.accepted && furthest <= progress.accepted;
  if (stale) return;
  const EntryId nearest = log_.last_within(mismatch.hint);
  const Index next = std::max(nearest.index, progress.accepted) + 1;
  if (next != progress.next || !progress.probing) progress.heartbeat_due = now_;
  progress.next = next;
  progress.probing = true;
  progress.window_start = progress.next - 1;
  LARCH_CHECK(progress.next <= log_.last().index + 1);
}

void RaftImpl::advance_commit(Leader& leader) {
  if (now_ < leader.commits_from || writes_.is_listing()) return;
  const auto held_by = [&](Enough enough) {
    const Index held = reached(enough, leader, Index{}, verified() ? synced() : Index{},
                               [](const Progress& progress) { return progress.counted; });
    return held < leader.term_start ? Index{} : held;
  };
  const Membership& membership = log_.membership();
  const Index agreed = held_by(Enough::to_agree);
  const Index committed = std::min(
      membership.spans_sites() && !planted(Bug::commit_at_one_site) ? held_by(Enough::to_commit) : agreed,
      held_as_promotions_expect(leader));
  leader.vouched = std::max(leader.vouched,
                            membership.vouchers() < membership.quorum() ? held_by(Enough::to_vouch) : agreed);
  if (committed > commit_ && has_site_lease(leader, now_)) {
    LARCH_CHECK(log_.id_at(committed).term == term());  // Counting copies proves nothing of older entries.
    commit_ = committed;
    note_recovery_from_try();
    tell_keepers_of_commit(leader);
    writes_.note_committed(committed);
  }
  // If we were not, enough others have just taken an entry of this start.
  if (leader.vouched) become_verified({term(), leader.term_start});
  if (agreed <= leader.agreed) return;
  const bool settles_membership =
      leader.agreed < log_.membership_index() && agreed >= log_.membership_index();
  leader.agreed = agreed;
  if (writes_.forcing().term) writes_.set_forcing({});  // A quorum is verified.
  if (settles_membership) track_members(leader);
}

void RaftImpl::extend_lease(Leader& leader) {
  const Instant from = reached(Enough::to_agree, leader, kLongAgo, verified() ? now_ : kLongAgo,
                               [](const Progress& progress) { return progress.promised_from; });
  if (leader.lease_given_up || from == kLongAgo) return;
  leader.lease = std::max(leader.lease, std::min(from + options_.lease, site_lease_until(leader)));
  promised_until_ = std::max(promised_until_, leader.lease);
  leases_end_ = std::max(leases_end_, leader.lease);
}

bool RaftImpl::hears_verified(Enough enough, const Leader& leader) const {
  const Instant heard =
      reached(enough, leader, kLongAgo, verified() ? now_ : kLongAgo,
              [](const Progress& progress) { return progress.verified ? progress.last_reply : kLongAgo; });
  return heard > now_ - options_.election_timeout;
}

// Leaving office helps only if the others are a quorum whose disks do far better.
bool RaftImpl::stalls_alone(const Leader& leader) {
  if (!disk_stalled()) return false;
  const Duration stall = now_ - writes_.busy_since();
  const auto others_do_better = [&](bool with_the_silent) {
    return reached(Enough::to_commit, leader, false, false, [&](const Progress& progress) {
      if (progress.last_reply <= now_ - options_.election_timeout)
        return with_the_silent && (stall >= kStallToTryTheSilent ||
                                   std::ranges::any_of(progress.seen_polling, [&](const auto& seen) {
                                     return seen.second > now_ - kPollIsNews;
                                   }));
      // One with nothing to sync may be waiting for entries from our disk.
      const Duration takes =
          progress.accepted > progress.synced ? progress.answers.at_least(now_) : progress.answers.usual();
      return progress.verified && takes <= stall / kFollowersSyncsInAStall;
    });
  };
  if (others_do_better(false)) return true;
  // A silent follower may be cut off from us alone. Unless it polls another, only leaving shows that. If it
  // is dead, every quorum needs our disk, so this is seldom tried.
  if (now_ < tries_the_silent_from_ || !others_do_better(true)) return false;
  tries_the_silent_from_ = kNever;
  return true;
}

void RaftImpl::time_commits(Leader& leader) const {
  TimedCommit& timed = leader.timed;
  if (timed.index && timed.index <= commit_) {
    const Duration took = now_ - timed.began;
    timed = {.late_before = took >= kLateCommit ? timed.late_before + took : Duration{}};
  }
  if (!timed.index && log_.last().index > commit_ && now_ >= leader.commits_from) {
    timed.index = log_.last().index;
    timed.began = now_;
  }
}

// Commits wait for a slow disk, ours or another's, only because we can't hear some servers that a quick
// follower can. A dead server polls nobody, so it is never a reason to leave.
bool RaftImpl::has_better_placed_follower(const Leader& leader) {
  const TimedCommit& timed = leader.timed;
  if (!timed.index || now_ < tries_the_silent_from_) return false;
  const Duration waited = now_ - timed.began;
  if (waited < kLateCommit || timed.late_before + waited < kPatienceWithLateCommits) return false;

  const auto is_heard = [&](const Progress& progress) {
    return progress.last_reply > now_ - options_.election_timeout;
  };
  const auto is_quick = [&](const Progress& progress) {
    return is_heard(progress) && progress.counted >= timed.index &&
           progress.answers.usual() <= waited / kFollowersSyncsInAStall;
  };
  const bool we_are_quick = verified() && synced() >= timed.index;
  for (const auto& [id, heir] : leader.followers) {
    // It may need our vote, and so our whole log.
    if (!log_.membership().is_voter(id) || log_.membership().is_arbiter(id) || !is_quick(heir) ||
        heir.next <= log_.last().index)
      continue;
    const auto would_help = [&, heir_id = id](const Progress& progress) {
      if (is_heard(progress)) return is_quick(progress);
      const auto seen = progress.seen_polling.find(heir_id);
      return seen != progress.seen_polling.end() && seen->second > now_ - kPollIsNews;
    };
    if (!reached(Enough::to_commit, leader, false, we_are_quick, would_help)) continue;
    tries_the_silent_from_ = kNever;
    gave_way_at_ = now_;
    return true;
  }
  return false;
}

// On a slow disk the election after a try can outlast any fixed wait, and then nothing would ever commit.
void RaftImpl::note_recovery_from_try() {
  tries_the_silent_from_ = std::min(tries_the_silent_from_, now_ + kBetweenTriesOfTheSilent);
}

bool RaftImpl::has_voucher(const Progress& progress) const {
  return progress.admitted_by_election ||
         (progress.voucher_entry && progress.voucher_entry <= leading()->vouched);
}

// Followers that we can't vouch for don't count: they need an election that everybody takes part in.
Instant RaftImpl::quorum_lost_at(const Leader& leader) const {
  // A slow disk can make the vouching outlast our patience.
  const bool will_vouch = log_.membership().is_steady && hears_verified(Enough::to_vouch, leader);
  const Instant heard = reached(
      Enough::to_agree, leader, kLongAgo, verified() || will_vouch ? now_ : kLongAgo,
      [&](const Progress& progress) {
        return progress.verified || will_vouch || has_voucher(progress) ? progress.last_reply : kLongAgo;
      });
  return std::max(heard, leader.elected) + options_.election_timeout + options_.election_jitter;
}

std::vector<ServerId> RaftImpl::silent_followers(Duration patience) const {
  const auto& followers = std::get<Leader>(role_).followers;
  Instant answered = kLongAgo;
  for (const auto& [id, progress] : followers) answered = std::max(answered, progress.promised_from);
  std::vector<ServerId> silent;
  for (const auto& [id, progress] : followers) {
    if (progress.unanswered_since != kNever && progress.unanswered_since + patience <= answered)
      silent.push_back(id);
  }
  return silent;
}

void RaftImpl::lead(Leader& leader) {
  LARCH_CHECK(log_.last().term == term() && leader.agreed <= log_.last().index);
  time_commits(leader);
  if (!stays_in_office(leader)) return step_down();
  if (commit_ < leader.term_start && due(leader.commits_from)) advance_commit(leader);
  finish_changes(leader);
  replace_dead_voter(leader);
  relieve_arbiters(leader);
  if (is_arbiter_) pass_lead_on(leader);
  due(site_lease_until(leader)) ? close_escrow(leader) : tend_escrow(leader);
  for (auto& [id, progress] : leader.followers)
    log_.membership().is_tiebreaker(id) ? tell_tiebreaker(leader, id, progress)
                                        : replicate(leader, id, progress);
}

void RaftImpl::hasten_commits(ServerId id, Instant until) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader != nullptr && leader->followers.contains(id)) leader->followers.at(id).hastened_until = until;
}

void RaftImpl::replicate(const Leader& leader, ServerId id, Progress& progress) {
  if (progress.next <= log_.start().index) {
    progress.next = log_.start().index + 1;
    progress.probing = true;
  }
  const Index last = log_.last().index;
  // No commit waits for a replica, so its entries can share a packet.
  const Member* member = log_.membership().find(id);
  const bool is_hastened = now_ < progress.hastened_until && !progress.probing;
  const bool gathers = !is_hastened && member != nullptr && !member->is_elector() && progress.next <= last &&
                       log_.bytes_between(progress.next - 1, last) < options_.append_bytes &&
                       progress.heartbeat_due > now_ &&
                       !due(progress.heartbeat_due - options_.heartbeat + kGatheringForReplica);
  while (!gathers && !progress.probing && progress.next <= last &&
         log_.bytes_between(progress.window_start, progress.next - 1) < options_.in_flight_bytes) {
    std::vector<Entry> entries = read(progress.backfill, progress.next, last, options_.append_bytes);
    if (entries.empty()) break;
    send_append(leader, id, progress, std::move(entries));
    progress.answers.on_sent(now_, progress.next - 1);
  }
  if (progress.heartbeat_due <= now_ || (is_hastened && progress.told_commit < commit_))
    send_append(leader, id, progress, {});
  due(progress.heartbeat_due);
  if (due(std::max(progress.beat_due, leader.elected + 2 * options_.heartbeat))) {
    send(id, Beat{now_.time_since_epoch()});
    due(progress.beat_due = now_ + options_.heartbeat);
  }
}

void RaftImpl::send_append(const Leader& leader, ServerId id, Progress& progress,
                           std::vector<Entry> entries) {
  LARCH_CHECK(entries.empty() || entries.front().index == progress.next);
  Append append{.previous = log_.id_at(progress.next - 1),
                .entries = std::move(entries),
                .commit = commit_,
                .sent = now_.time_since_epoch(),
                .oldest = progress.probing && progress.next == log_.start().index + 1,
                .checksum = log_.checksum_at(progress.next - 1),
                .store = store_health()};
  if (const Member* member = log_.membership().find_any(id)) append.role = member->role;
  if (append.role == Role::arbiter || progress.store == StoreHealth::flawed)
    append.stored = held_by_stores(leader);
  if (append.oldest) append.earliest = log_.earliest_position();
  // Nobody gives up writes for a promotion that may yet fail, unless its commit needs that server.
  if (progress.is_fenced &&
      (log_.membership().is_voter(id) || log_.membership_at(commit_).promotion == promotion())) {
    append.epochs = log_.membership().epochs;
    append.replayed = log_.membership().replayed.value;
  }
  append.voucher = voucher_for(leader, id);
  progress.next = progress.next + append.entries.size();
  progress.told_commit = commit_;
  progress.heartbeat_due = now_ + options_.heartbeat;
  progress.unanswered_since = std::min(progress.unanswered_since, now_);
  send(id, std::move(append));
}

}  // namespace larch::consensus
