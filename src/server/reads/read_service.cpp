#include "server/reads/read_service.h"

#include <algorithm>

#include "base/planted.h"
#include "tree/transaction/reach.h"

namespace larch::server {

void ReadService::submit(AttachmentId attachment, wire::Reads&& reads) {
  if (outstanding_ >= parts_.options.max_reads || outstanding_bytes_ >= parts_.options.max_read_bytes ||
      parts_.attachments.backlog(attachment) > parts_.options.max_read_backlog) {
    ++parts_.counters.refusals;
    return refuse(attachment, reads, Status::retry);
  }
  ReadJobPtr job = admit(attachment, std::move(reads));
  if (!could_miss_logged_write(job->reads)) return line_up(std::move(job));
  ++parts_.counters.reads_behind_receipts;
  parked_.push_back({std::move(job), parts_.history.last_write()});
}

ReadJobPtr ReadService::admit(AttachmentId attachment, wire::Reads&& reads) {
  if (reads.fill) parts_.leases.holes().forget(attachment, reads.fill->bounds);
  ++outstanding_;
  const size_t bytes = weight_of(reads);
  outstanding_bytes_ += bytes;
  return make_job({.attachment = attachment, .bytes = bytes, .reads = std::move(reads)});
}

void ReadService::on_turn(Claims::Turn&& turn) {
  ReadJobPtr job = admit(turn.attachment, std::move(turn.reads));
  job->claimed = {.taken = std::move(turn.taken),
                  .logged = parts_.proposer.logged(),
                  .is_early = turn.is_early,
                  .place = turn.place,
                  .is_crowded = turn.is_crowded};
  job->uncommitted = std::move(turn.foreseen);
  const auto& claim = std::get<Claim>(job->reads.reads.front());
  const auto is_being_written = [this](const Span& span) {
    return !span.empty() && parts_.history.has_unapplied_write(span);
  };
  std::vector<Span> changing;
  std::vector<uint32_t> positions;
  std::vector<Span>& reaches = job->reads.reaches.value();
  for (uint32_t position = 0; position < reaches.size(); ++position) {
    Span& reach = reaches[position];
    const bool is_foreseen = std::ranges::any_of(
        job->uncommitted, [&](const Update& update) { return reach.contains(key_of(update).bytes); });
    const bool is_changing = is_being_written(reach);
    if (is_foreseen) job->claimed.uncommitted.push_back(position);
    if (is_foreseen || is_changing) positions.push_back(position);
    if (is_changing) changing.push_back(std::move(reach));
  }
  if (changing.empty() && (claim.takes_uncommitted || std::ranges::none_of(claim.reads, is_being_written)))
    return line_up(std::move(job));
  if (claim.takes_uncommitted) {
    if (auto updates = parts_.uncommitted.hand_on(job->reads.session.id, united(std::move(changing)))) {
      std::ranges::move(job->uncommitted, std::back_inserter(*updates));
      job->uncommitted = *std::move(updates);
      job->claimed.uncommitted = std::move(positions);
      return line_up(std::move(job));
    }
  }
  parked_.push_back({std::move(job), parts_.history.last_write()});
}

// A write takes effect when it is logged. From then on a receipt may tell of it, a claim may bring its value,
// and a run may count a guess of it as true.
bool ReadService::could_miss_logged_write(const wire::Reads& reads) const {
  if (planted(Bug::read_past_receipt) || planted(Bug::read_past_logged_write)) return false;
  // The last holder's writes would cut the range short.
  if (wire::is_for_lock(reads) && parts_.history.has_unapplied_write(reads.fill->bounds)) return true;
  return parts_.history.could_change(reads.reads);
}

void ReadService::line_up(ReadJobPtr job) {
  if (PageQueue::is_for(job->reads)) return pages_.add(std::move(job));
  arrived_.push_back(std::move(job));
}

void ReadService::refuse(AttachmentId attachment, const wire::Reads& reads, Status status) {
  parts_.attachments.send(attachment, wire::Answers{reads.route, reads.session.id, reads.tag, status});
}

void ReadService::start_jobs() {
  std::vector<ReadJobPtr> jobs;
  const auto running = [this] {
    return outstanding_ - parked_.size() - pages_.waiting() - across_purge_.size() - arrived_.size();
  };
  for (; !arrived_.empty() && running() < parts_.options.max_running_reads; arrived_.pop_front()) {
    ReadJob& job = *arrived_.front();
    if (!parts_.attachments.attached(job.attachment) || !parts_.sessions.admits(job.reads.session)) {
      // Even the refusal waits for the lease, since the session may have been opened by a later leader.
      job.reads.fill.reset();
      end_slow_turn(job);
      job.answers = {job.reads.route, job.reads.session.id, job.reads.tag, Status::retry};
      finished_.push_back({std::move(arrived_.front()), {}});
      parts_.proposer.want_entry();  // Brings the next poll.
      continue;
    }

    job.last_applied = parts_.proposer.last_applied();
    // A fill would leave out the key that was missed, so each read of it would fetch all the rest again.
    if (job.reads.fill && parts_.history.is_reserved(job.reads.fill->position)) job.reads.fill->bounds = {};
    parts_.counters.reads += job.reads.reads.size();
    jobs.push_back(std::move(arrived_.front()));
  }
  if (!jobs.empty()) parts_.host.read(std::move(jobs));
}

void ReadService::end_slow_turn(const ReadJob& job) {
  if (!job.may_be_slow) return;
  has_slow_job_ = false;
  // The purge may have ended.
  if (!job.met_purge) std::ranges::move(std::exchange(across_purge_, {}), std::back_inserter(arrived_));
}

void ReadService::on_read(ReadJobPtr job) {
  end_slow_turn(*job);
  if (job->met_purge && !job->may_be_slow) {
    if (job->queued) pages_.on_answered(job->attachment);
    return across_purge_.push_back(anew(*job));
  }
  if (job->claimed.place != 0) parts_.claims.on_answered(job->reads.session.id, job->foreseen);
  // The store runs ahead of `sessions`, so the read may have seen what followed its session's expiry.
  finished_.push_back({std::move(job), parts_.proposer.unapplied_expiry()});
}

void ReadService::poll(Instant now, Index applied) {
  for (auto fresh = finished_.rbegin(); fresh != finished_.rend() && fresh->seen_at == kNever; ++fresh)
    fresh->seen_at = now;
  answer_finished(now, applied);
  for (; !parked_.empty() && parked_.front().awaited_input <= parts_.proposer.last_applied();
       parked_.pop_front()) {
    line_up(std::move(parked_.front().job));
  }
  pages_.release_into(arrived_);
  if (!across_purge_.empty() && !std::exchange(has_slow_job_, true)) {
    arrived_.emplace_back(std::move(across_purge_.front()))->may_be_slow = true;
    across_purge_.pop_front();
  }
  if (!arrived_.empty() && parts_.proposer.first_entry_applied()) start_jobs();
}

// No later leader had been elected when it ran, so it has missed no write that was acknowledged before it
// began.
bool ReadService::is_confirmed(const Finished& finished) const {
  return finished.seen_at < parts_.raft.lease_until() || planted(Bug::read_when_deposed);
}

void ReadService::answer_finished(Instant now, Index applied) {
  for (; !finished_.empty() && finished_.front().awaited <= applied && is_confirmed(finished_.front());
       finished_.pop_front()) {
    const bool window_full = window_.is_full();
    ReadJob& job = *finished_.front().job;
    if (is_large_and_out_of_turn(job) && (window_full || !pages_.is_clear(job.attachment))) {
      // To keep the answer meanwhile would let every session hold a megabyte here.
      pages_.add(anew(job));
      continue;
    }
    if (window_full) break;
    if (parts_.attachments.attached(job.attachment)) {
      const size_t before = parts_.attachments.backlog(job.attachment);
      answer(now, job);
      window_.add(std::max(parts_.attachments.backlog(job.attachment), before) - before);
    }
    if (job.queued) pages_.on_answered(job.attachment);
    --outstanding_;
    outstanding_bytes_ -= job.bytes;
  }
}

bool ReadService::is_large_and_out_of_turn(const ReadJob& job) const {
  return job.answer_bytes > parts_.options.large_answer && !job.queued &&
         parts_.attachments.attached(job.attachment);
}

ReadJobPtr ReadService::anew(ReadJob& job) {
  return make_job({.attachment = job.attachment,
                   .bytes = job.bytes,
                   .reads = std::move(job.reads),
                   .claimed = std::move(job.claimed),
                   .uncommitted = std::move(job.uncommitted)});
}

void ReadService::answer(Instant now, ReadJob& job) {
  if (!parts_.sessions.admits(job.reads.session)) return refuse(job.attachment, job.reads, Status::expired);
  // Reads that were admitted together may have answers enough to overflow a connection that many clients
  // share.
  if (parts_.attachments.backlog(job.attachment) > parts_.options.max_answer_backlog) {
    ++parts_.counters.refusals;
    return refuse(job.attachment, job.reads, Status::retry);
  }
  if (job.reads.allow_cached || wire::is_for_lock(job.reads)) mend_holes(now, job.attachment);
  job.answers.floor = parts_.history.horizon();
  job.answers.as_of = parts_.proposer.point_of(planted(Bug::stamp_answer_late) ? parts_.proposer.last_added()
                                                                               : job.last_applied);
  if (job.answers.fill && !(job.reads.fill && grant(job, *job.answers.fill, job.reads.fill->in_pieces))) {
    job.answers.fill.reset();
    ++parts_.counters.fills_declined;
  }
  const bool is_refresh = !job.reads.route && !wire::is_for_lock(job.reads);
  if (is_refresh)
    return parts_.attachments.send(now, job.attachment, std::move(job.answers), wire::Patience::unawaited);
  parts_.attachments.send(job.attachment, std::move(job.answers));
}

// An action begins with a read or a lock call, so this costs it no wait and seldom a packet. An idle agent's
// pieces stay recalled, and hold up no further writer.
void ReadService::mend_holes(Instant now, AttachmentId attachment) {
  const InputNumber applied = parts_.proposer.last_applied();
  parts_.leases.holes().offer(attachment, [&](wire::Fill& fill) {
    const bool is_settled =
        parts_.history.unfit_to_lease(fill.span, applied).empty() || planted(Bug::refill_past_writes);
    if (!is_settled || !may_lease(attachment)) return false;
    ++parts_.counters.mends;
    fill.id = parts_.leases.grant(attachment, fill, true);
    fill.logged = parts_.proposer.logged();
    parts_.attachments.send(now, attachment, wire::Answers{.fill = std::move(fill)},
                            wire::Patience::unawaited);
    return true;
  });
}

// The range is registered after it was read, so it leaves out what writes have touched since.
// From here on the Answers are ahead of any Recall, on the same ordered stream.
bool ReadService::grant(const ReadJob& job, wire::Fill& fill, bool in_pieces) {
  const auto unfit = [&](const Span& span) {
    return planted(Bug::lease_what_is_written) ? std::vector<Span>()
                                               : parts_.history.unfit_to_lease(span, job.last_applied);
  };
  if (!may_lease(job.attachment) || !trim_to_lease(fill, unfit)) return false;
  ++parts_.counters.fills;
  fill.id = parts_.leases.grant(job.attachment, fill, in_pieces);
  fill.logged = parts_.proposer.logged();
  parts_.counters.fill_bytes += fill.packed.size() + fill.findings.size();
  return true;
}

// All that is for an agent waits behind its ranges, so a link that is behind gets only the answers.
bool ReadService::may_lease(AttachmentId attachment) const {
  return fills_allowed_ && parts_.leases.has_room(attachment) && !parts_.attachments.is_congested(attachment);
}

}  // namespace larch::server
