#include "server/leader/leader_term.h"

#include "base/check.h"
#include "base/overloaded.h"

namespace larch::server {

LeaderTerm::LeaderTerm(const Parts& parts, uint32_t format, Instant now)
    : parts_(parts),
      term_(parts.raft.term()),
      format_(format),
      end_of_detached_leases_(parts.raft.earlier_leases_ended() +
                              lengthened_for_drift(parts.options.cache_grace)),
      attachments_(parts.outbox, term_, std::bind_front(&Publisher::precede, &parts.publisher)),
      proposer_(parts.raft, parts.options, parts.counters, parts.clocks, now),
      leases_(attachments_, parts.options, parts.counters),
      lease_grants_(parts.raft, format_, proposer_, attachments_, leases_, holders_, parts.options,
                    parts.counters),
      gate_(attachments_, leases_, history_, claims_, read_checks_, parts.options, end_of_detached_leases_,
            [this](Instant at, Submission&& passed) { intake_.log(at, std::move(passed)); }),
      escrow_({parts.raft, parts.host, parts.sessions, parts.options, parts.counters, proposer_, attachments_,
               history_, parts.writes},
              now),
      grant_fills_({parts.raft, parts.host, parts.counters, attachments_, leases_, proposer_, history_}),
      intake_({parts.raft, parts.sessions, parts.options, parts.counters, attachments_, proposer_, gate_,
               history_, early_recalls_, escrow_, lock_prefetch_, early_grants_, fences_, resolver_, claims_,
               uncommitted_, parts.publisher}),
      reads_({parts.raft, parts.host, parts.sessions, parts.options, parts.counters, attachments_, leases_,
              proposer_, history_, claims_, uncommitted_}),
      router_({parts.raft, parts.outbox, attachments_, parts.options, parts.counters}, now) {
  // Every program that speaks this wire format knows that state format.
  if (format < kBaseFormat) proposer_.add(now, {{}, state::RaiseFormat{kBaseFormat}});
}

void LeaderTerm::on_message(Instant now, Path path, wire::Message&& message) {
  if (const auto* attach = std::get_if<wire::Attach>(&message)) return on_attach(now, path, *attach);
  if (const AttachmentId attachment = attachments_.find(path))
    large_writes_.submit(now, attachment, std::move(message));
}

void LeaderTerm::dispatch(Instant now, AttachmentId attachment, wire::Message&& message) {
  const auto on_request = [&](wire::Request& request, std::optional<ReceiptWish> wish) {
    if (std::holds_alternative<Lock>(request.command)) reads_.mend_holes(now, attachment);
    berth_order_.on_request(request.session.id);
    intake_.on_request(now, attachment, std::move(request), wish);
  };
  std::visit(Overloaded{
                 [&](wire::Request& request) { on_request(request, {}); },
                 [&](wire::Escrowed& escrowed) {
                   on_request(escrowed.request, ReceiptWish{escrowed.escrow, escrowed.tag});
                 },
                 [&](wire::Open& open) { intake_.on_open(now, attachment, std::move(open)); },
                 [&](wire::Ping& ping) { intake_.on_ping(now, attachment, std::move(ping)); },
                 [&](wire::Cancel& cancel) { intake_.on_cancel(now, attachment, cancel); },
                 [&](wire::Reads& reads) { on_reads(now, attachment, std::move(reads)); },
                 [&](wire::KeepTurn& keep) {
                   if (parts_.sessions.admits(keep.session))
                     claims_.keep_turn(now, keep.session.id, keep.hold);
                 },
                 [&](wire::TurnReport& report) { lock_prefetch_.on_report(report); },
                 [&](wire::Heartbeat& heartbeat) { lease_grants_.on_heartbeat(now, attachment, heartbeat); },
                 [&](wire::Recalled& recalled) {
                   leases_.on_recalled(attachment, recalled.tag);
                   if (recalled.ends_lease) leases_.on_lease_given_up(attachment);
                 },
                 [&](wire::Release& release) { leases_.release(attachment, release.ranges); },
                 [&](wire::Detached& detached) {
                   if (detached.epoch == attachments_.epoch(attachment)) detach(now, attachment, true);
                 },
                 [](auto& /*not_from_agents*/) {},
             },
             message);
}

InputNumber LeaderTerm::order(Instant now, const state::Input& input) {
  const InputNumber number = proposer_.add(now, input);
  const auto* note = std::get_if<state::Note>(&input.what);
  if (std::get_if<state::SetRights>(note) != nullptr || std::get_if<state::Revoke>(note) != nullptr) {
    escrow_.on_change_of_rights(number);
    history_.on_order();
  }
  return number;
}

InputNumber LeaderTerm::return_detached_waits(Instant now) {
  // An entry is wanted either way, since inputs that are in no hurry may await one.
  proposer_.want_entry();
  if (format_ < state::kFormat7) return proposer_.last_added();
  return proposer_.add(now, {{}, state::ReturnWaits{attachments_.all()}});
}

void LeaderTerm::on_attach(Instant now, Path path, const wire::Attach& attach) {
  on_path_closed(now, path);
  if (format_ >= state::kFormat8) attachments_.offer_news();
  const AttachmentId fresh = attachments_.attach(path, attach.epoch, attach.rights);
  router_.on_attached(path);
  leases_.on_attached(fresh);
  lease_grants_.enlist(now, fresh);
  escrow_.on_attached(now, fresh);
  if (const AttachmentId old = leases_.attachment_of(attach.gives_up); old && old != fresh)
    detach(now, old, true);
}

void LeaderTerm::on_reads(Instant now, AttachmentId attachment, wire::Reads&& reads) {
  if (Claims::is_for(reads) && parts_.sessions.admits(reads.session)) {
    const Claim& claim = std::get<Claim>(reads.reads.front());
    if (!claim.unwritten.empty()) {
      wire::Answers answers{reads.route, reads.session.id, reads.tag};
      const std::optional<Refusal> doubt = read_checks_.doubt_of(claim.unwritten, claim.since);
      // The agent may have no right to read where a wider write began.
      const bool is_told = doubt && is_within_one(united(claim.unwritten), Span::node(doubt->key));
      answers.results.push_back({.number = 1, .flag = !doubt, .key = is_told ? doubt->key : Key{}});
      return attachments_.send(attachment, answers);
    }
    for (const Forecast& forecast : claim.forecasts)
      leases_.recall_ahead(now, attachment, Span::node(forecast.key));
    return berth_order_.on_claim({attachment, std::move(reads)});
  }
  if (!claims_.empty() && parts_.sessions.admits(reads.session)) claims_.on_read(now, reads.session.id);
  if (lock_prefetch_.keeps(reads)) return lock_prefetch_.keep({attachment, std::move(reads)});
  reads_.submit(attachment, std::move(reads));
}

void LeaderTerm::submit_claim(Claims::Turn&& claim) {
  if (attachments_.attached(claim.attachment)) claims_.submit(claim.attachment, std::move(claim.reads));
}

void LeaderTerm::detach(Instant now, AttachmentId attachment, bool gave_up_ranges) {
  if (attachments_.attached(attachment)) attachments_.detach(attachment);
  end_of_detached_leases_ = std::max(end_of_detached_leases_, now + parts_.options.cache_lease);
  leases_.on_detached(now, attachment, gave_up_ranges);
  holders_.remove(attachment, gave_up_ranges ? now : now + lengthened_for_drift(parts_.options.cache_lease));
  claims_.on_detached(attachment);
}

void LeaderTerm::on_path_closed(Instant now, Path path) {
  if (const AttachmentId attachment = attachments_.find(path)) detach(now, attachment, false);
}

void LeaderTerm::on_connection_closed(Instant now, wire::ConnectionId connection) {
  for (const AttachmentId attachment : attachments_.on(connection)) detach(now, attachment, false);
  router_.forget(connection);
}

void LeaderTerm::detach_all() {
  for (const AttachmentId attachment : attachments_.all()) attachments_.detach(attachment);
}

void LeaderTerm::on_applied(Instant now, Applied&& applied) {
  state::Outcome& outcome = applied.outcome;
  applied_ = applied.index;
  format_ = outcome.format;
  // A follower that is cut off serves by the old rights for a moment.
  if (standing_ != outcome.standing) {
    const auto before = std::exchange(standing_, outcome.standing);
    if (!before || before->revoked != standing_->revoked || *before->rights != *standing_->rights)
      end_of_detached_leases_ = std::max(end_of_detached_leases_, now + kEndOfUnleasedReads);
  }
  has_doubted_waits_ = outcome.counts.doubted_waits > 0;
  // First, since all the rest ask it what has applied.
  proposer_.on_applied(now, applied.index, outcome.next_entry(), outcome.next_lapse);
  if (proposer_.first_entry_applied()) {
    LARCH_CHECK(applied.place == proposer_.point_of(proposer_.last_applied()));
    for (state::Ruling& ruling : outcome.rulings) proposer_.add(now, {{}, std::move(ruling)});
  }
  merges_.on_applied(now, outcome);
  large_writes_.on_applied(now, outcome, applied.took);
  claims_.on_merging(now, outcome.merging);
  if (applied.index >= parts_.raft.term_start() && applied.inherited_clear_caches) gate_.open_early(now);
  // Before the replies, among which the same call's may be.
  for (const auto& [session, lock] : outcome.queued) claims_.on_lock_queued(now, session, lock);
  for (const auto& [session, name] : outcome.berths) berth_order_.on_granted(now, session, name);
  // Replies before the rest of the outcome, which describes the state after them.
  for (state::Outgoing& outgoing : outcome.outgoing) send_outcome(now, outgoing);
  escrow_.on_applied(outcome);
  fences_.on_applied(proposer_.last_applied(), outcome);
  early_grants_.on_applied(outcome);
  for (const SessionId session : outcome.ended) {
    lock_prefetch_.on_ended(session);
    claims_.end(session);
    old_crowds_.on_ended(session);
    uncommitted_.on_ended(session);
  }
  uncommitted_.forget_applied();
  lock_probes_.on_applied(proposer_.last_applied());
  claims_.on_applied();
}

void LeaderTerm::on_preview(Preview&& preview) {
  if (!preview.probe) return escrow_.on_preview(std::move(preview));
  claims_.on_probed(*std::move(preview.probe));
}

void LeaderTerm::send_outcome(Instant now, state::Outgoing& outgoing) {
  const auto busy_counters = [&] {
    return attachments_.attached(outgoing.attachment)
               ? claims_.busy_counters().list(now, attachments_.rights(outgoing.attachment))
               : wire::BusyCounters();
  };
  if (auto* reply = std::get_if<wire::Reply>(&outgoing.message)) {
    claims_.on_reply(*reply);
    resolver_.on_reply(*reply);
    reply->logged = proposer_.logged();
    reply->floor = std::min(history_.horizon(), proposer_.point_of(proposer_.last_applied()));
    reply->in_recalls = {gate_.take_recall_time(reply->session)};
    reply->grain.value = large_writes_.grain_for(reply->session);
    reply->busy = {busy_counters()};
    if (reply->result.status == Status::conflict)
      claims_.busy_counters().on_refused(now, reply->result.key, reply->busy.value);
    if (!reply->result.ok()) claims_.on_failed(uncommitted_.on_failed(*reply));
    if (early_grants_.on_reply(outgoing.attachment, *reply)) return;
    lock_prefetch_.on_reply(*reply);
    // Most likely its caller has moved on, and it can share a packet with the next Receipt.
    if (escrow_.on_reply(*reply))
      return attachments_.send(now, outgoing.attachment, outgoing.message, wire::Patience::unawaited);
  } else if (auto* opened = std::get_if<wire::Opened>(&outgoing.message)) {
    opened->busy = {busy_counters()};
  } else if (const auto* pong = std::get_if<wire::Pong>(&outgoing.message); pong != nullptr && pong->tag) {
    return attachments_.send(now, outgoing.attachment, outgoing.message, wire::Patience::unawaited);
  }
  attachments_.send(outgoing.attachment, outgoing.message);
}

void LeaderTerm::on_scouted(Instant now, Scouting&& scouting) {
  if (auto* steps = std::get_if<Scouting::OfSteps>(&scouting.what))
    return merges_.on_scouted(std::move(*steps), scouting.took);
  large_writes_.on_scouted(now, std::move(scouting));
}

void LeaderTerm::on_read(ReadJobPtr job) {
  if (!attachments_.issued(job->attachment)) return;
  if (!job->brought) return reads_.on_read(std::move(job));
  lock_prefetch_.on_brought(*job->brought);
  grant_fills_.on_read(std::move(job));
}

void LeaderTerm::transfer_leadership(Instant now, ServerId target) {
  if (transfer_ && !transfer_->has_given_up()) return;
  allow_caching(false);
  transfer_.emplace(now, target, parts_.raft, proposer_, leases_, gate_, parts_.options);
}

void LeaderTerm::promise_to_leave(Instant now) {
  transfer_leadership(now, {});
  if (transfer_) transfer_->never_give_up();
}

void LeaderTerm::allow_caching(bool allowed) {
  lease_grants_.allow(allowed);
  reads_.allow_fills(allowed);
  grant_fills_.allow(allowed);
}

void LeaderTerm::check(Instant now, std::span<const state::Input> unapplied, Invariants& rules) const {
  leases_.check(rules);
  gate_.check(rules);
  // A transfer takes back every cache lease before it gives up our own.
  const Instant own_lease = parts_.raft.lease_until();
  rules.require(
      !leases_.any_lease(own_lease == Instant::min() ? now : own_lease + parts_.options.cache_grace),
      "no cache lease outlasts the leader's own by more than the grace");
  for (const state::Input& input : unapplied) {
    const wire::Request* request = state::request_in(input);
    for (const Span& span : request != nullptr ? spans_written(request->command) : std::vector<Span>()) {
      rules.require(span.empty() || gate_.is_open(),
                    "no write is logged while an earlier leader's leases may run");
      rules.require(span.empty() || !leases_.is_usable_elsewhere(now, input.attachment, span),
                    "no other agent's cache can hide a logged write");
    }
  }
}

Instant LeaderTerm::poll(Instant now) {
  if (transfer_ && transfer_->is_over()) {
    transfer_.reset();
    allow_caching(true);
  }
  // Receipts first: callers await them, and the reads below must know what has been told.
  escrow_.poll(now);
  // Then all that may add inputs, or want an entry.
  const FeedLag feed_lag = parts_.host.feed_lag();
  const bool followers_lag = follower_lag_.poll(now, parts_.raft);
  const Instant jobs_due = large_writes_.poll(now, followers_lag, feed_lag);
  claims_.expire(now);
  Instant wake =
      std::min({jobs_due, lease_grants_.poll(now), gate_.poll(now),
                merges_.poll(now, parts_.raft.has_room_to_grow() && !followers_lag && !feed_lag.room)});
  for (LockPrefetch::Fetch& fetch : lock_prefetch_.take_due()) {
    const wire::Reads& reads = fetch.reads;
    if (fetch.is_declined) {
      attachments_.send(fetch.attachment,
                        wire::Answers{reads.route, reads.session.id, reads.tag, Status::retry});
    } else if (attachments_.attached(fetch.attachment)) {
      reads_.submit(fetch.attachment, std::move(fetch.reads));
    }
  }
  for (const state::Waiter& waiter : early_grants_.take_waiters_to_wake()) {
    if (parts_.options.packet_budget == 0) attachments_.send(waiter.attachment, wire::Soon{waiter.route});
  }
  wake = std::min(wake, berth_order_.poll(now));
  for (Claims::Turn& turn : claims_.grant(now))
    old_crowds_.on_turn(now, proposer_.last_applied(), std::move(turn));
  wake = std::min({wake, old_crowds_.poll(now), claims_.next_due(now)});
  grant_fills_.poll(now);
  reads_.poll(now, applied_);
  // Then the entry that holds them.
  wake = std::min(wake, proposer_.poll(now));
  // Then those that time that entry.
  escrow_.choose_escrow(now, router_.is_short_of_packets(), large_writes_.holds_heavy_deposits(now));
  router_.poll(now);
  // After the proposer, so that what waited for a failed transfer is logged before the next try stops the
  // log.
  if (transfer_) transfer_->poll(now);
  return wake;
}

}  // namespace larch::server
