#include "server/leader/request_intake.h"

#include "server/leader/growth.h"
#include "wire/urgency.h"

namespace larch::server {
namespace {

// Load must not cost a live session its locks, nor keep a lock from being freed.
constexpr size_t kUrgentShare = 8;

// Only as it is logged, since a write may pass it on its way there.
void advise(Submission& submission, bool has_room_to_grow) {
  auto* request = std::get_if<wire::Request>(&submission.input.what);
  if (request != nullptr && !has_room_to_grow && !submission.writes.empty())
    submission.input.what = state::Advised{std::move(*request), {.is_short_of_space = true}};
}

// Whether it is a try's last request. The mark that says otherwise is not for the log.
bool take_end_of_try(Submission& submission) {
  auto* request = std::get_if<wire::Request>(&submission.input.what);
  auto* commit = request != nullptr ? std::get_if<Commit>(&request->command) : nullptr;
  return commit != nullptr && !std::exchange(commit->keeps_turn, {}).value;
}

}  // namespace

void RequestIntake::on_request(Instant now, AttachmentId attachment, wire::Request&& request,
                               std::optional<ReceiptWish> wish) {
  ++parts_.counters.requests;
  const bool is_open = parts_.sessions.admits(request.session);
  if (!parts_.escrow.on_request(request, wish.has_value()) || !is_open) wish.reset();
  const wire::Reply refusal{request.route, request.session.id, request.number, false, {Status::retry}};
  // Until then, an earlier leader's change of rights may be unknown here.
  if (parts_.proposer.first_entry_applied() && has_room_for(now, request)) {
    const Haste haste = parts_.lock_prefetch.would_wait(request) ? Haste::with_next : Haste::at_once;
    // Nothing would take an ended session out of its line.
    if (is_open) {
      parts_.early_grants.on_request(request);
      if (parts_.lock_prefetch.on_request(attachment, request))
        parts_.early_recalls.on_locking(now, attachment, std::get<Lock>(request.command));
      if (grant_early(now, attachment, request, wish)) return;
    }
    Submission submission = submission_of(attachment, std::move(request), haste, wish);
    parts_.resolver.on_arrival(now, submission);
    if (parts_.gate.submit(now, std::move(submission))) return;
  }
  parts_.lock_prefetch.on_reply(refusal);
  refuse(attachment, refusal);
}

Submission RequestIntake::submission_of(AttachmentId attachment, wire::Request&& request, Haste haste,
                                        const std::optional<ReceiptWish>& wish) const {
  const SessionId session = request.session.id;
  if (!parts_.raft.has_room_to_grow() && may_grow(request.command))
    return {session, {attachment, refuse_growth(std::move(request))}};
  auto [writes, marks] = WriteSet::take(request.command);
  return {session, {attachment, std::move(request)}, std::move(writes), haste, wish, std::move(marks)};
}

bool RequestIntake::has_room_for(Instant now, const wire::Request& request) {
  const size_t share = frees_locks(request.command) ? kUrgentShare : kUrgentShare / 2;
  if (!parts_.proposer.has_room() && !(parts_.proposer.has_room(share) && wire::is_urgent(request)))
    return false;
  const AppliedSessions& sessions = parts_.sessions;
  const SessionId id = request.session.id;
  if (sessions.replies().has_room_for(request, sessions.client_of(id), parts_.options) ||
      sessions.has_ended(id))
    return true;
  // Else sessions could wait for ever for the room that their own next requests would make.
  if (sessions.replies().counts(id))
    parts_.proposer.add(now, {{}, wire::confirmation(request.session, request.confirmed)});
  return false;
}

// It passes the gate by: an unlock recalls nothing, and all that its session has there are repeats.
bool RequestIntake::grant_early(Instant now, AttachmentId attachment, wire::Request& unlock,
                                const std::optional<ReceiptWish>& wish) {
  if (!frees_locks(unlock.command) || now >= parts_.raft.lease_until() || !parts_.proposer.is_flowing())
    return false;
  std::optional<EarlyGrants::Grant> grant = parts_.early_grants.grant_for(unlock);
  if (!grant) return false;
  ++parts_.counters.early_grants;
  std::optional<std::vector<Span>> frees = std::exchange(unlock.frees, {});
  // Where escrow pays, the heir's first write is too far off to share a sync, and its Receipt awaits this
  // commit.
  log(now, {.session = unlock.session.id,
            .input = {attachment, state::Fenced{std::move(unlock), Fence{grant->reply.result.number}}},
            .haste = wish ? Haste::at_once : Haste::with_next,
            .wish = wish,
            .frees = std::move(frees)});
  parts_.lock_prefetch.on_reply(grant->reply);
  parts_.claims.on_reply(grant->reply);
  grant->reply.floor = parts_.history.horizon();
  parts_.attachments.send(grant->attachment, grant->reply);
  return true;
}

void RequestIntake::on_open(Instant now, AttachmentId attachment, wire::Open&& open) {
  if (!parts_.proposer.has_room())
    return refuse(attachment, wire::Opened{open.route, open.nonce, Status::retry});
  parts_.proposer.add(now, {attachment, std::move(open)});
}

// Without room these two are dropped, since the client repeats them.
void RequestIntake::on_ping(Instant now, AttachmentId attachment, wire::Ping&& ping) {
  if (!parts_.proposer.has_room(kUrgentShare)) return parts_.proposer.on_renewal_dropped(now);
  // Most of the silent have closed.
  const auto may_be_open = [this](const wire::Credentials& session) {
    return parts_.sessions.admits(session) || !parts_.proposer.first_entry_applied();
  };
  const bool shortens = std::ranges::any_of(ping.silent.value, may_be_open);
  parts_.proposer.add(now, {attachment, std::move(ping)}, shortens ? Haste::at_once : Haste::with_tick);
  if (shortens) parts_.proposer.on_lease_shortened();
}

void RequestIntake::on_cancel(Instant now, AttachmentId attachment, const wire::Cancel& cancel) {
  if (parts_.sessions.admits(cancel.session)) parts_.claims.hurry(cancel.session.id);
  if (parts_.proposer.has_room(kUrgentShare))
    parts_.gate.submit(now, {cancel.session.id, {attachment, cancel}});
}

// A grant that is told early must have its number in the log.
void RequestIntake::fence_if_lock(Submission& submission) {
  auto* request = std::get_if<wire::Request>(&submission.input.what);
  if (request == nullptr || grants_in(request->command) == 0) return;
  if (const std::optional<Fence> fence = parts_.fences.reserve()) {
    submission.input.what = state::Fenced{std::move(*request), *fence};
  } else {
    submission.wish.reset();
  }
}

void RequestIntake::log(Instant now, Submission&& submission) {
  if (const wire::Request* request = state::request_in(submission.input)) {
    if (auto name =
            parts_.claims.lock_behind_long_turn(submission.session, request->command, submission.writes)) {
      if (!submission.reading) submission.reading = std::make_unique<Reading>();
      submission.reading->loss = Refusal{Refusal::Cause::lock_freed, *std::move(name)};
    }
  }
  parts_.resolver.decide(now, submission);
  const bool ends_try = take_end_of_try(submission);
  if (auto* request = std::get_if<wire::Request>(&submission.input.what))
    submission.frees.swap(request->frees);
  if (submission.wish) fence_if_lock(submission);
  advise(submission, parts_.raft.has_room_to_grow());
  const InputNumber input = parts_.proposer.add(now, submission.input, submission.haste);
  parts_.publisher.on_logged(parts_.proposer.point_of(input), submission.writes);
  bool is_kept = false;
  if (const wire::Request* request = state::request_in(submission.input)) {
    if (!submission.writes.empty()) {
      parts_.history.on_logged(*request, submission.writes, submission.marks);
      for (const WriteSet::Mark& mark : submission.marks) parts_.early_recalls.on_write(mark.lineage);
    }
    parts_.fences.on_logged(input, request->command);
    parts_.resolver.on_logged(now, input, submission);
    is_kept = end_turn(input, submission, ends_try);
  }
  parts_.escrow.on_logged(input, submission);
  if (is_kept) parts_.uncommitted.on_logged(input, std::move(submission.input));
}

bool RequestIntake::end_turn(InputNumber input, const Submission& submission, bool ends_try) {
  const bool writes = !submission.writes.empty();
  // A late copy of an earlier call writes nothing, and ends no turn.
  const wire::Request& request = *state::request_in(submission.input);
  if (!parts_.claims.empty() && request.number <= parts_.sessions.used_by(submission.session)) return false;
  if (parts_.claims.empty()) {
    if (writes) parts_.uncommitted.pass_over(input);
    return false;
  }
  if (writes || ends_try) parts_.claims.on_logged(request, submission.writes);
  return writes;
}

void RequestIntake::refuse(AttachmentId attachment, const wire::Message& refusal) {
  ++parts_.counters.refusals;
  parts_.attachments.send(attachment, refusal);
}

}  // namespace larch::server
