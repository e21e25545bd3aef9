#include "server/leader/leader.h"

#include "base/overloaded.h"

namespace larch::server {
namespace {

// A write that meets a step of a merge waits for it, so few should.
constexpr int kPauseFactorBesideWrites = 5;
// Load must not cost a live session its locks, nor keep a lock from being freed.
constexpr size_t kUrgentShare = 8;

}  // namespace

Leader::Leader(const Parts& parts, Instant now)
    : parts_(parts),
      term_(parts.raft.term()),
      links_(parts.transport, parts.options, term_),
      leases_(links_, parts.options, parts.counters),
      proposer_(parts.raft, parts.options, parts.counters, now),
      receipts_(parts.raft, parts.sessions, proposer_, links_, parts.counters),
      gate_(links_, leases_, proposer_, receipts_, parts.options,
            parts.raft.earlier_leases_ended() + lengthened_for_drift(parts.options.cache_grace)),
      reads_({parts.raft, parts.host, parts.sessions, parts.options, parts.counters, links_, leases_,
              proposer_, gate_, receipts_}),
      commits_(now),
      lifelines_(parts.raft.self(), parts.transport, parts.options, parts.counters),
      spreader_([&raft = parts.raft](Instant at) { return raft.report(at); }, commits_, links_, lifelines_,
                parts.options, now),
      escrow_switch_(commits_, parts.options, now) {
  // Every program that speaks this wire format knows that state format.
  if (parts.format < state::kNewestFormat) proposer_.add(now, {{}, state::RaiseFormat{state::kNewestFormat}});
}

void Leader::on_message(Instant now, Path path, wire::Message&& message) {
  const LinkId link = links_.find(path);
  if (const auto* attach = std::get_if<wire::Attach>(&message)) {
    if (link) detach(now, link, false);
    const LinkId fresh = links_.attach(path, attach->epoch);
    leases_.on_attached(fresh);
    lifelines_.on_attached(path, attach->epoch);
    receipts_.on_attached(now, fresh);
    if (const LinkId old = leases_.link_of(attach->gives_up); old && old != fresh) detach(now, old, true);
    return;
  }
  if (!link) return;
  spreader_.count(now, path, message);
  std::visit(Overloaded{
                 [&](wire::Request& request) { on_request(now, link, std::move(request)); },
                 [&](wire::Escrowed& escrowed) {
                   const Receipts::Claim claim{escrowed.escrow, wire::receipt_for(escrowed),
                                               frees_locks(escrowed.request.command)};
                   on_request(now, link, std::move(escrowed.request), claim);
                 },
                 [&](wire::Reads& reads) { on_reads(link, std::move(reads)); },
                 [&](wire::Draft& draft) { on_draft(now, link, std::move(draft)); },
                 [&](wire::Open& open) { on_open(now, link, std::move(open)); },
                 [&](wire::Ping& ping) {
                   if (proposer_.has_room(kUrgentShare)) proposer_.add(now, {link, std::move(ping)});
                 },
                 [&](wire::Cancel& cancel) {
                   // Without room it is dropped, since the client repeats it until its lock is answered.
                   state::Input input{link, cancel};
                   if (proposer_.has_room(kUrgentShare)) gate_.submit(now, cancel.session.id, input);
                 },
                 [&](wire::Heartbeat& heartbeat) { on_heartbeat(now, link, heartbeat); },
                 [&](wire::Recalled& recalled) {
                   if (const auto trip = leases_.on_recalled(now, link, recalled.tag))
                     spreader_.count_round_trip(path, *trip);
                 },
                 [&](wire::Release& release) { leases_.release(link, release.ranges); },
                 [&](wire::Detached& detached) {
                   if (detached.epoch == links_.epoch(link)) detach(now, link, true);
                 },
                 [](auto& /*not_from_agents*/) {},
             },
             message);
}

void Leader::on_request(Instant now, LinkId link, wire::Request&& request, WriteGate::Claim claim) {
  ++parts_.counters.requests;
  const bool suits_escrow = wire::suits_escrow(request);
  if (suits_escrow) escrow_switch_.count();
  if (claim && (!suits_escrow || !parts_.sessions.admits(request.session))) claim.reset();
  wire::Reply refusal{request.route, request.session.id, request.number, false, {Status::retry}};
  const bool room =
      proposer_.has_room(frees_locks(request.command) ? kUrgentShare : 1) && has_room_for_reply(now, request);
  const Haste haste = lines_.would_wait(request) ? Haste::with_next : Haste::at_once;
  // Nothing would take an ended session out of its line.
  if (room && parts_.sessions.admits(request.session)) {
    lines_.on_request(request);
    const auto* lock = std::get_if<Lock>(&request.command);
    if (lock != nullptr && lines_.is_first(request.session.id)) gate_.on_locking(now, link, *lock);
  }
  if (room && grant_early(now, link, request, claim)) return;
  state::Input input{link, std::move(request)};
  if (room && gate_.submit(now, refusal.session, input, haste, claim)) return;
  lines_.on_reply(refusal);
  ++parts_.counters.refusals;
  links_.send(link, std::move(refusal));
}

// It passes the gate by: an unlock recalls nothing, and all that its session has there are repeats.
bool Leader::grant_early(Instant now, LinkId link, wire::Request& unlock, const WriteGate::Claim& claim) {
  if (!frees_locks(unlock.command) || now >= parts_.raft.lease_until() || !proposer_.is_flowing() ||
      !parts_.sessions.admits(unlock.session))
    return false;
  const std::optional<EarlyGrants::Grant> grant = early_grants_.grant_for(unlock);
  if (!grant) return false;
  ++parts_.counters.early_grants;
  // Where escrow pays, the heir's first write is too far off to share a sync, and its Receipt awaits this
  // commit.
  gate_.pass(now, {link, state::Handover{std::move(unlock), grant->reply.result.number}}, {}, claim,
             claim ? Haste::at_once : Haste::with_next);
  lines_.on_reply(grant->reply);
  links_.send(grant->link, grant->reply);
  return true;
}

void Leader::on_reads(LinkId link, wire::Reads&& reads) {
  if (lines_.keeps(reads)) return lines_.keep({link, std::move(reads)});
  reads_.submit(link, std::move(reads));
}

void Leader::on_draft(Instant now, LinkId link, wire::Draft&& draft) {
  if (!lines_.keeps(draft.reads)) return reads_.on_draft(now, link, std::move(draft));
  links_.send(link, wire::Verdict{draft.number});
  lines_.keep({link, std::move(draft.reads)});
}

bool Leader::has_room_for_reply(Instant now, const wire::Request& request) {
  const SessionRoll& sessions = parts_.sessions;
  const SessionId id = request.session.id;
  if (sessions.replies().has_room_for(request, sessions.client_of(id), parts_.options) ||
      sessions.has_ended(id))
    return true;
  // Else sessions could wait for ever for the room that their own next requests would make.
  if (sessions.replies().counts(id))
    proposer_.add(now, {{}, wire::confirmation(request.session, request.confirmed)});
  return false;
}

void Leader::on_open(Instant now, LinkId link, wire::Open&& open) {
  if (proposer_.has_room()) {
    proposer_.add(now, {link, std::move(open)});
    return;
  }
  ++parts_.counters.refusals;
  links_.send(link, wire::Opened{open.route, open.nonce, Status::retry});
}

void Leader::on_heartbeat(Instant now, LinkId link, const wire::Heartbeat& heartbeat) {
  parts_.counters.cache_hits += heartbeat.cache_hits;
  ++parts_.counters.heartbeats;
  // An agent that is refused asks again at once. A thousand of those fill the link, and so keep our own lease
  // from coming back.
  if (heartbeat.wants_lease && !can_give_leases(now)) {
    held_heartbeats_.push_back({link, heartbeat, now + parts_.options.longest_wait_for_lease});
  } else {
    answer_heartbeat(now, link, heartbeat);
  }
}

bool Leader::can_give_leases(Instant now) const {
  return !handover_ && proposer_.first_entry_applied() && parts_.raft.lease_until() > now;
}

void Leader::answer_heartbeat(Instant now, LinkId link, const wire::Heartbeat& heartbeat) {
  Duration lease{};
  if (heartbeat.wants_lease && can_give_leases(now)) {
    lease =
        std::min(parts_.options.cache_lease, parts_.raft.lease_until() - now + parts_.options.cache_grace);
    leases_.renew(link, now + lease);
  }
  links_.tell_if_crowded(now, link);
  links_.send_soon(now, link, wire::HeartbeatReply{heartbeat.tag, shortened_for_drift(lease)});
}

Instant Leader::answer_held_heartbeats(Instant now) {
  for (; !held_heartbeats_.empty(); held_heartbeats_.pop_front()) {
    const HeldHeartbeat& held = held_heartbeats_.front();
    if (now < held.until && !can_give_leases(now)) return held.until;
    if (links_.attached(held.link)) answer_heartbeat(now, held.link, held.heartbeat);
  }
  return kNever;
}

void Leader::detach(Instant now, LinkId link, bool gave_up_ranges) {
  if (links_.attached(link)) links_.detach(link);
  leases_.on_detached(now, link, gave_up_ranges);
}

void Leader::on_path_closed(Instant now, Path path) {
  if (const LinkId link = links_.find(path)) detach(now, link, false);
}

void Leader::on_connection_closed(Instant now, wire::ConnectionId connection) {
  for (const LinkId link : links_.on(connection)) detach(now, link, false);
  lifelines_.on_connection_closed(connection);
}

void Leader::detach_all() {
  for (const LinkId link : links_.all()) links_.detach(link);
}

void Leader::on_applied(Instant now, Applied&& applied) {
  applied_ = applied.index;
  if (!has_applied(merge_step_)) next_merge_step_ = now + merge_pause_;
  proposer_.on_applied(now, applied.index, applied.outcome.next_timeout, applied.outcome.next_lapse);
  gate_.set_merging(std::move(applied.outcome.merging));
  reads_.on_applied(now, applied.index);
  if (applied.index >= parts_.raft.term_start() && applied.inherited_clear_caches) gate_.open_early(now);
  for (const state::Outgoing& outgoing : applied.outcome.outgoing) send_outcome(now, outgoing);
  receipts_.on_applied(applied.outcome);
  early_grants_.on_applied(applied.outcome);
  for (const SessionId session : applied.outcome.ended) lines_.leave(session);
}

void Leader::send_outcome(Instant now, const state::Outgoing& outgoing) {
  if (const auto* reply = std::get_if<wire::Reply>(&outgoing.message)) {
    if (early_grants_.on_reply(outgoing.link, *reply)) return;
    lines_.on_reply(*reply);
    // Most likely its caller has moved on, and it can share a packet with the next Receipt.
    if (receipts_.on_reply(*reply)) return links_.send_soon(now, outgoing.link, outgoing.message);
  } else if (std::holds_alternative<wire::Pong>(outgoing.message)) {
    return links_.send_soon(now, outgoing.link, outgoing.message);
  }
  links_.send(outgoing.link, outgoing.message);
}

void Leader::on_read(ReadJob&& job) {
  if (links_.issued(job.link)) reads_.on_read(std::move(job));
}

uint64_t Leader::order(Instant now, const state::Input& input) { return proposer_.add(now, input); }

Instant Leader::step_merges(Instant now) {
  if (!gate_.merging() || !proposer_.first_entry_applied() || !has_applied(merge_step_)) return kNever;
  if (now < next_merge_step_) return next_merge_step_;
  const uint64_t previous = std::exchange(merge_step_, order(now, {{}, state::MergeStep{}}));
  const bool others_write = merge_step_ != previous + 1;
  merge_pause_ = parts_.options.merge_pause * (others_write ? kPauseFactorBesideWrites : 1);
  return kNever;
}

void Leader::hand_over(Instant now, ServerId target) {
  if (handover_) return;
  handover_ = {target, now};
  reads_.stop_fills();
  leases_.recall_all(now);
}

void Leader::continue_handover(Instant now, Handover& handover) {
  if (!handover.caches_clear) {
    // The gate wakes us for both: the end of an earlier leader's leases, and of each recall.
    if (!gate_.is_open() || leases_.any_lease(now)) return;
    handover.caches_clear = true;
    proposer_.declare_caches_clear(now);
  }
  if (now >= handover.began + parts_.options.handover_patience) handover.target = {};
  parts_.raft.transfer_leadership(now, handover.target);
}

void Leader::save_packets_if_crowded() {
  const Options& options = parts_.options;
  const auto if_crowded = [this](Duration wait) { return spreader_.crowded() ? wait : Duration{}; };
  leases_.set_recall_gap(if_crowded(options.recall_gap));
  proposer_.set_entry_gap(if_crowded(options.entry_gap));
  parts_.raft.set_append_gap(if_crowded(std::min(commits_.least(), options.longest_append_gap)));
  // The next message to a busy agent is about a round trip away, which is longest when the link is fullest.
  links_.set_wait_for_packet(if_crowded(
      std::min(options.least_wait_for_packet + 2 * commits_.mean(), options.longest_wait_for_packet)));
}

Instant Leader::poll(Instant now) {
  consensus::Raft& raft = parts_.raft;
  receipts_.poll(now);
  Instant wake = std::min({answer_held_heartbeats(now), gate_.poll(now), step_merges(now)});
  for (LockLines::Fetch& fetch : lines_.take_due()) {
    if (links_.attached(fetch.link)) reads_.submit(fetch.link, std::move(fetch.reads));
  }
  reads_.poll(now, applied_);
  save_packets_if_crowded();
  wake = std::min(wake, proposer_.poll(now));
  commits_.poll(now, raft.last_index(), raft.commit_index());
  wake = std::min(wake, lifelines_.poll(now, raft.silent_followers(parts_.options.follower_silence)));
  spreader_.poll(now);
  const bool escrow_pays = escrow_switch_.poll(now, raft.last_index(), raft.synced_index());
  raft.want_escrow(escrow_pays && ready() && parts_.format >= state::kFormatWithEscrow);
  if (handover_) continue_handover(now, *handover_);
  return std::min(wake, links_.poll(now));
}

}  // namespace larch::server
