#include "server/escrow/escrow_leader.h"

#include <algorithm>

#include "base/check.h"
#include "wire/escrow.h"
#include "wire/urgency.h"

namespace larch::server {
namespace {

constexpr size_t kMaxPending = 1024;  // With more, the log is stuck or receipts are too late to help.

}  // namespace

bool EscrowLeader::on_request(const wire::Request& request, bool has_wish) {
  if (!wire::checked_fits_escrow(request.command)) return false;
  const auto* commit = std::get_if<Commit>(&request.command);
  policy_.count_request(wire::is_serial(request), commit != nullptr ? commit->reads.packed.size() : 0);
  return has_wish && parts_.raft.escrow().id && wire::suits_escrow(request);
}

void EscrowLeader::choose_escrow(Instant now, bool is_short_of_packets, bool deposits_are_heavy) {
  consensus::Raft& raft = parts_.raft;
  const bool pays = policy_.poll(now, {raft.last_index(), raft.synced_index(), raft.commit_index()},
                                 is_short_of_packets, parts_.attachments.strain());
  if (!raft.escrow().id && parts_.proposer.has_applied(change_of_rights_)) change_of_rights_ = {};
  raft.want_escrow(pays && !change_of_rights_ && !deposits_are_heavy &&
                   parts_.proposer.first_entry_applied());
}

void EscrowLeader::on_logged(InputNumber input, const Submission& submission) {
  if (std::holds_alternative<wire::Cancel>(submission.input.what)) return;
  const wire::Request* request = state::request_in(submission.input);
  if (request == nullptr || !parts_.raft.escrow().id) return unapplied_.add_barrier(input);

  if (submission.wish && has_turn(*request) && !may_be_refused(request->command))
    logged_.add(input, wire::mark_of_call(request->session.id, request->number));
  const bool wants_receipt = submission.wish && !change_of_rights_ && pending_.size() < kMaxPending;
  const UnappliedAccesses::Conflicts conflicts = unapplied_.add(input, *request, wants_receipt);
  if (!wants_receipt) return;
  LARCH_CHECK(conflicts.awaited < input && (pending_.empty() || pending_.rbegin()->first < input));
  Pending& pending = pending_[input] = {conflicts, submission.input.attachment, *submission.wish, *request};
  if (wire::needs_preview(request->command)) pending.stage = Pending::Stage::needs_preview;
  if (const auto* fenced = std::get_if<state::Fenced>(&submission.input.what)) pending.fence = fenced->fence;
}

bool EscrowLeader::has_turn(const wire::Request& request) const {
  const SessionId session = request.session.id;
  return request.number <= parts_.sessions.used_by(session) + 1 ||
         logged_.contains(wire::mark_of_call(session, request.number - 1));
}

void EscrowLeader::poll(Instant now) {
  const EscrowId open = parts_.raft.escrow().id;
  if (std::exchange(announced_, open) != open) {
    for (const AttachmentId attachment : parts_.attachments.all()) announce_to(now, attachment);
  }
  if (pending_.empty()) return;
  const InputNumber synced = parts_.proposer.last_through(parts_.raft.synced_index());
  // In the log's order, so that a pipeline's Receipts leave together.
  for (auto at = pending_.begin(); at != pending_.end();)
    at = advance(at->first, at->second, synced) ? std::next(at) : pending_.erase(at);
}

bool EscrowLeader::advance(InputNumber input, Pending& pending, InputNumber synced) {
  const Proposer& proposer = parts_.proposer;
  if (proposer.has_applied(input) || pending.wish.escrow != announced_ || !announced_) return false;
  if (input > synced && pending.stage != Pending::Stage::needs_preview) return true;
  if (!proposer.has_applied(pending.conflicts.awaited) || !follows_sure_call(input, pending.request))
    return true;
  if (pending.stage == Pending::Stage::needs_preview) start_preview(input, pending);
  if (pending.stage != Pending::Stage::ready || proposer.unapplied_expiry()) return true;
  LARCH_CHECK(input <= synced);
  if (!may_be_refused(pending.request.command)) give_receipt(input, pending);
  return false;
}

// The call before it has applied, or has a Receipt and is earlier in the log.
bool EscrowLeader::follows_sure_call(InputNumber input, const wire::Request& request) const {
  const SessionId session = request.session.id;
  if (const auto told = told_.find(session); told != told_.end())
    return told->second.latest + 1 == request.number && told->second.latest_input < input;
  return parts_.sessions.contains(session) && parts_.sessions.used_by(session) + 1 == request.number;
}

void EscrowLeader::start_preview(InputNumber input, Pending& pending) {
  Preview preview{parts_.raft.term(), input};
  const auto told = told_.find(pending.request.session.id);
  // An earlier lock counts towards the session's limits.
  if (told != told_.end() && locks_in(pending.request.command) > 0 &&
      !parts_.proposer.has_applied(told->second.last_lock))
    return;
  preview.request = pending.request;
  pending.stage = Pending::Stage::in_preview;
  parts_.host.preview(std::move(preview));
}

void EscrowLeader::on_preview(Preview&& preview) {
  const auto found = pending_.find(preview.input);
  if (found == pending_.end()) return;
  LARCH_CHECK(found->second.stage == Pending::Stage::in_preview);
  // A large reply must count against its budget before its caller asks for the next.
  if (!preview.result || wire::is_large(*preview.result)) {
    pending_.erase(found);
    return;
  }
  Pending& pending = found->second;
  preview.result->number = pending.fence.value;
  pending.result = std::move(preview.result);
  pending.stage = Pending::Stage::ready;
}

bool EscrowLeader::may_be_refused(const Command& command) const {
  // The preview left room in the lock table for this many bytes of other calls.
  if (locks_in(command) > 0 && parts_.proposer.unapplied_bytes() > state::kBytesAheadOfSureLock) return true;
  if (merging_.empty() || changes_one_key(command)) return false;
  return std::ranges::any_of(spans_written(command), [this](const Span& written) {
    return std::ranges::any_of(merging_, [&](const Span& span) { return span.overlaps(written); });
  });
}

void EscrowLeader::give_receipt(InputNumber input, Pending& pending) {
  const wire::Request& request = pending.request;
  const Command& command = request.command;
  LARCH_CHECK(pending.result.has_value() == wire::needs_preview(command));
  LARCH_CHECK(pending.wish.escrow == parts_.raft.escrow().id);
  Told& told = told_[request.session.id];
  LARCH_CHECK(told.latest < request.number && told.latest_input < input);
  told.latest = request.number;
  told.latest_input = input;
  if (wire::frees_any_lock(command)) told.last_unlock = input;
  if (locks_in(command) > 0) told.last_lock = input;
  // A keeper that refuses one call of a pipeline refuses the rest.
  told.is_contested = pending.conflicts.is_contested || (told.is_contested && !wire::is_serial(request));
  ++parts_.counters.receipts;
  parts_.attachments.send(
      pending.attachment,
      wire::Receipt{request.route,
                    request.session.id,
                    request.number,
                    pending.wish.tag,
                    std::move(pending.result),
                    parts_.proposer.logged(),
                    updates_of(command).empty() ? std::vector<wire::CallMark>() : logged_.all(),
                    {},
                    {pending.wish.in_recalls},
                    std::min(parts_.history.horizon(), parts_.proposer.point_of(input))});
}

bool EscrowLeader::follows_told_writes(const wire::Request& request) const {
  const auto found = told_.find(request.session.id);
  if (found == told_.end()) return false;
  const Told& told = found->second;
  // A lock that was told overlaps no name that anybody awaits, so it matters only to an unlock of everything.
  return parts_.proposer.has_applied(told.last_unlock) &&
         (parts_.proposer.has_applied(told.last_lock) || !frees_every_lock(request.command)) &&
         told.latest + 1 == request.number && request.confirmed == told.latest;
}

bool EscrowLeader::on_reply(const wire::Reply& reply) {
  if (reply.result.status == Status::retry) logged_.remove(wire::mark_of_call(reply.session, reply.number));
  const auto found = told_.find(reply.session);
  if (found == told_.end() || !state::uses_number(reply)) return false;
  const bool is_answered = reply.number <= found->second.latest && !found->second.is_contested;
  if (reply.number >= found->second.latest) told_.erase(found);
  return is_answered;
}

void EscrowLeader::on_applied(const state::Outcome& outcome) {
  merging_ = outcome.merging;
  unapplied_.on_applied(parts_.proposer.last_applied());
  logged_.forget_through(unapplied_.forgotten());
  if (!parts_.raft.escrow().id) logged_ = {};
  for (const SessionId session : outcome.ended) told_.erase(session);
}

// An agent that hasn't heard only takes the usual way.
void EscrowLeader::announce_to(Instant now, AttachmentId attachment) {
  const consensus::Escrow& escrow = parts_.raft.escrow();
  wire::Escrow notice{escrow.id};
  for (const consensus::Nonce start : escrow.starts) notice.keepers.push_back(start.value);
  parts_.attachments.send(now, attachment, notice, wire::Patience::notice);
}

}  // namespace larch::server
