#include "server/stewards/steward.h"

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "base/planted.h"

namespace larch::server {
namespace {

constexpr Duration kReportPeriod = 100ms;
constexpr Duration kLongestQueue = 900ms;  // A queue that moves is no reason to burden the leader.

// A server that has restarted lacks the views from before.
bool is_for_leader(const Read& read) {
  if (!is_plain(read)) return true;
  const auto* page = std::get_if<Page>(&read);
  return page != nullptr && page->view;
}

// Only the leader knows whether a session has just expired. An agent's own reads go to no session.
bool suits_steward(const wire::Reads& reads) {
  return (reads.allow_cached || !reads.route) && std::ranges::none_of(reads.reads, is_for_leader);
}

}  // namespace

void Steward::on_attached(wire::ConnectionId agent, wire::ChannelId channel, const wire::Attached& attached) {
  const AttachmentId id{attached.ward};
  if (attachments_.find({agent}) || !wards_.try_emplace(id, Ward{channel, attached.applied}).second)
    throw codec::Malformed("an agent was attached twice");
  attachments_.adopt(id, {agent}, attached.epoch);
}

void Steward::on_detached(Instant now, AttachmentId ward, bool gave_up) {
  wards_.erase(ward);
  attachments_.forget(ward);
  leases_.on_detached(now, ward, gave_up);
}

void Steward::on_pause() {
  for (auto& [id, ward] : wards_) ward.sure_until = ward.beat_at = {};
}

bool Steward::from_ward(Instant now, AttachmentId id, wire::Message& message) {
  return std::visit(Overloaded{[&](wire::Reads& reads) { return start_read(now, id, reads); },
                               [&](wire::Release& release) {
                                 leases_.release(id, release.ranges);
                                 return true;
                               },
                               [&](wire::Recalled& recalled) {
                                 if (!recalled.all) leases_.on_recalled(id, recalled.tag);
                                 // Not for `all`, since a renewal may have followed that Recall.
                                 if (recalled.ends_lease) leases_.on_lease_given_up(id);
                                 return !recalled.all;
                               },
                               [&](wire::Heartbeat& heartbeat) {
                                 on_heartbeat(now, wards_.at(id), heartbeat);
                                 return false;
                               },
                               [](auto& /*other*/) { return false; }},
                    message);
}

void Steward::to_ward(Instant now, AttachmentId id, wire::Message& message) {
  std::visit(Overloaded{[&](wire::HeartbeatReply& reply) { on_renewal(now, id, reply); },
                        [&](wire::Recall& /*of_all*/) { wards_.at(id).sure_until = {}; },
                        [&](wire::Answers& answers) {
                          if (answers.fill && !lease(id, *answers.fill)) answers.fill.reset();
                        },
                        [&](wire::Brought& brought) {
                          for (wire::Fill& fill : brought.fills) lease(id, fill);
                          std::erase_if(brought.fills, [](const wire::Fill& fill) { return !fill.id; });
                        },
                        [](auto& /*other*/) {}},
             message);
}

// An agent with no cache asks for no lease, but this server needs one to answer it.
void Steward::on_heartbeat(Instant now, Ward& ward, wire::Heartbeat& heartbeat) {
  ward.beat = heartbeat.tag;
  ward.beat_at = now;
  ward.wants_lease = heartbeat.wants_lease;
  heartbeat.wants_lease |= std::exchange(ward.has_read, false);
}

// The agent dates its lease from before the heartbeat passed here, and the leader from after.
void Steward::on_renewal(Instant now, AttachmentId id, const wire::HeartbeatReply& reply) {
  Ward& ward = wards_.at(id);
  if (reply.lease > Duration::zero() && (ward.wants_lease || reply.tag != ward.beat))
    leases_.renew(id, now + lengthened_for_drift(reply.lease));
  if (reply.tag != ward.beat) return;
  ward.beat = {};
  ward.sure_until = std::max(ward.sure_until, ward.beat_at + reply.lease);
}

// Gives the fill its ids here, or none.
bool Steward::lease(AttachmentId ward, wire::Fill& fill) {
  const bool may_lease = leases_.has_room(ward) && !attachments_.is_congested(ward);
  fill.id = may_lease ? leases_.grant(ward, fill) : wire::RangeId{};
  return bool{fill.id};
}

void Steward::on_bulletin(Instant now, const wire::Bulletin& bulletin) {
  for (codec::Decoder decoder(bulletin.notices); !decoder.done(); clearance_due_ = now) {
    const auto notice = next_.seen = decoder.next<wire::NoticeId>();
    UnsettledWrites::Write write{decoder.next<AttachmentId>()};
    for (auto left = decoder.next<uint64_t>(); left > 0; --left) write.spans.push_back(decoder.next<Span>());
    if (!clear(now, notice, unsettled_.add(notice, std::move(write)))) next_.delayed.push_back(notice);
  }
  for (const wire::NoticeId notice : bulletin.settled) unsettled_.settle(notice, bulletin.applied);
  // Nobody has compared this server's log with that of a later leader.
  if (bulletin.opens && bulletin.logged.term == term_) unsettled_.open(bulletin.applied);
  logged_ = bulletin.logged;
}

// Here it is a notice that waits for recalls, in a session's place.
bool Steward::clear(Instant now, wire::NoticeId notice, const UnsettledWrites::Write& write) {
  return leases_.clear_for_write(now, write.writer, SessionId{notice.value}, write.spans);
}

Instant Steward::finish_recalls(Instant now) {
  const Instant wake = leases_.expire(now);
  const std::vector<SessionId> woken = leases_.take_woken();
  for (const SessionId waiter : woken) {
    const wire::NoticeId notice{waiter.value};
    const UnsettledWrites::Write* write = unsettled_.find(notice);
    if (write != nullptr && !clear(now, notice, *write)) continue;
    if (std::erase(next_.delayed, notice) == 0) next_.finished.push_back(notice);
    clearance_due_ = now;
  }
  return woken.empty() ? wake : now;  // They may have started recalls.
}

void Steward::send_clearance(Instant now) {
  if (now < clearance_due_) return;
  clearance_due_ = now + kReportPeriod;
  const Counters& counters = parts_.counters;
  next_.term = logged_.term;
  next_.reads = counters.steward_answers - std::exchange(reported_.steward_answers, counters.steward_answers);
  next_.recalls = counters.recalls - std::exchange(reported_.recalls, counters.recalls);
  next_.strain_percent = static_cast<uint32_t>(100 * parts_.outbox.strain());
  parts_.outbox.send_in_batch(upstream_, next_);
  next_.delayed.clear();
  next_.finished.clear();
}

bool Steward::start_read(Instant now, AttachmentId id, wire::Reads& reads) {
  Ward& ward = wards_.at(id);
  ward.has_read = true;
  // The store is still at a read that was given up, so this one would only wait as long.
  if (now >= stalled_from_ && unread_.size() > running_.size()) return false;
  // An agent that asks for a range asks for a lease too.
  if (!applied_ || applied_ < ward.reads_from || !unsettled_.knows_all(applied_) ||
      (now >= ward.sure_until && !reads.fill && !planted(Bug::steward_outlives_lease)) ||
      !suits_steward(reads) || !parts_.sessions.admits(reads.session) ||
      unread_.size() + finished_.size() >= parts_.options.max_steward_reads ||
      unread_bytes_ >= parts_.options.max_read_bytes) {
    return false;
  }
  const uint64_t number = ++parts_.counters.steward_reads;
  unread_bytes_ += unread_[number] = weight_of(reads);
  arrived_.push_back(make_job({.of_steward = number, .reads = reads}));
  running_.emplace_hint(running_.end(), number,
                        Running{id, applied_, now + parts_.options.steward_read_patience, std::move(reads)});
  return true;
}

void Steward::run_reads() {
  std::vector<ReadJobPtr> jobs;
  const auto answers_owed = [this] { return unread_.size() - arrived_.size() + finished_.size(); };
  for (; !arrived_.empty() && answers_owed() < parts_.options.max_running_reads; arrived_.pop_front()) {
    const uint64_t number = arrived_.front()->of_steward;
    if (const auto read = running_.find(number); read != running_.end()) {
      read->second.applied = std::max(read->second.applied, applied_);
      jobs.push_back(std::move(arrived_.front()));
    } else {
      unread_bytes_ -= unread_.extract(number).mapped();
    }
  }
  if (!jobs.empty()) parts_.host.read(std::move(jobs));
}

void Steward::on_read(ReadJobPtr job) {
  const auto bytes = unread_.extract(job->of_steward);
  if (!bytes) return;  // It is from an earlier time in office.
  unread_bytes_ -= bytes.mapped();
  finished_.push_back(std::move(job));
}

bool Steward::finish_read(Instant now, ReadJob& job) {
  const auto running = running_.find(job.of_steward);
  if (running == running_.end()) return true;
  Running& read = running->second;
  if (const auto ward = wards_.find(read.ward); ward != wards_.end()) {
    const bool is_sure = now < ward->second.sure_until || planted(Bug::steward_outlives_lease);
    if (!is_sure && ward->second.beat) return false;
    if (is_sure && !job.met_purge && is_settled(job, read.applied)) {
      answer(read.ward, std::move(job.answers), read.applied);
    } else {
      ++parts_.counters.steward_doubts;
      leave_to_leader(std::move(read));
    }
  }
  running_.erase(running);
  stalled_from_ = now + parts_.options.steward_read_patience;
  return true;
}

// Of an agent's own reads only the fill is used.
bool Steward::is_settled(const ReadJob& job, Index applied) const {
  const auto is_untouched = [&](const Span& span) { return unsettled_.over(span, applied).empty(); };
  return unsettled_.knows_all(applied) && (!job.reads.route || std::ranges::all_of(job.seen, is_untouched));
}

void Steward::answer(AttachmentId ward, wire::Answers&& answers, Index applied) {
  Counters& counters = parts_.counters;
  if (attachments_.backlog(ward) > parts_.options.max_answer_backlog) {
    ++counters.refusals;
    return attachments_.send(ward, wire::Answers{answers.route, answers.session, answers.tag, Status::retry});
  }
  ++counters.steward_answers;
  answers.cached = true;
  answers.as_of = logged_;
  if (!answers.route) answers.results.clear();
  if (answers.fill) {
    wire::Fill& fill = *answers.fill;
    const auto unsettled = [&](const Span& span) {
      return planted(Bug::lease_what_is_unsettled) ? std::vector<Span>() : unsettled_.over(span, applied);
    };
    if (trim_to_lease(fill, unsettled) && lease(ward, fill)) {
      fill.logged = logged_;
      ++counters.fills;
      counters.fill_bytes += fill.packed.size() + fill.findings.size();
    } else {
      ++counters.fills_declined;
      answers.fill.reset();
    }
  }
  attachments_.send(ward, std::move(answers));
}

void Steward::leave_to_leader(Running&& read) {
  if (const auto ward = wards_.find(read.ward); ward != wards_.end())
    for_leader_.push_back({ward->second.channel, std::move(read.reads)});
}

// Heartbeats still get through a follower whose disk has stalled, so its agents would not leave it.
Instant Steward::give_up_slow_reads(Instant now) {
  for (; !running_.empty(); running_.erase(running_.begin())) {
    Running& oldest = running_.begin()->second;
    const Instant deadline = std::clamp(stalled_from_, oldest.deadline, oldest.deadline + kLongestQueue);
    if (now < deadline) return deadline;
    ++parts_.counters.steward_reads_given_up;
    leave_to_leader(std::move(oldest));
  }
  return kNever;
}

Instant Steward::poll(Instant now) {
  const Instant next_recall_end = finish_recalls(now);
  send_clearance(now);
  std::erase_if(finished_, [&](const ReadJobPtr& job) { return finish_read(now, *job); });
  run_reads();
  const Instant next_deadline = give_up_slow_reads(now);
  unsettled_.forget(running_.empty() ? applied_ : running_.begin()->second.applied,
                    parts_.options.max_settled_writes);
  return std::min(next_recall_end, next_deadline);
}

}  // namespace larch::server
