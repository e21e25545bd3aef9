#include "server/leader/large_writes.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"

namespace larch::server {
namespace {

// About a millisecond to apply. An ordinary save must not have to take turns with large writes.
constexpr size_t kHeavy = 256 << 10;
constexpr size_t kWeightOfMicrosecond = kHeavy / 1000;
// A test also unpacks the values that lie beside its key, which only the clock shows. Conditions that take
// this long twice running have outgrown the store's cache, and would hold up every session for as long.
constexpr Duration kLongestConditions = 200ms;
// Half of the threads, so that the others stay free for ordinary saves.
constexpr size_t kMostLongScouts = 4;
// An increment leaves a short value, so a long one is read only once unless it fails.
constexpr size_t kIncrementsPerCondition = 16;
constexpr size_t kWorkThatNeverYields = 2 << 10;  // Such as an unlock's. It is under the least grain.
constexpr Duration kWariness = 1s;
constexpr size_t kMostTrustedGuesses = 32;
constexpr size_t kMostTrustedTouches = 64;
// A run may be to blame for such an apply. None is then trusted for so many times as long as it took.
constexpr Duration kSuspectApply = 20ms;
constexpr int kDoubtPerStall = 50;
constexpr Duration kLongestDoubt = 60s;
// Of other writes, between two groups with heavy conditions.
constexpr size_t kMostWindowsOwed = 2;
constexpr size_t kMostUnlistedMerges = 4;
// Writes go at the pace that would use up the feed's room in this time, so the less is left, the slower.
constexpr Duration kTimeForRoom = 20s;
constexpr uint64_t kLeastRoom = 1 << 20;
constexpr Duration kMostCredit = 200ms;  // Longer than any wait for a poll.
constexpr Duration kMostDebt = 2s;

wire::Request* request_in(wire::Message& message) {
  auto* escrowed = std::get_if<wire::Escrowed>(&message);
  return escrowed != nullptr ? &escrowed->request : std::get_if<wire::Request>(&message);
}

const wire::Request& request_of(const wire::Message& message) {
  const auto* escrowed = std::get_if<wire::Escrowed>(&message);
  return escrowed != nullptr ? escrowed->request : std::get<wire::Request>(message);
}

SessionId take_first(std::deque<SessionId>& sessions) {
  const SessionId session = sessions.front();
  sessions.pop_front();
  return session;
}

size_t reads_in(const Command& command) {
  return static_cast<size_t>(std::ranges::count_if(updates_of(command), needs_old_value)) +
         conditions_in(command) * kIncrementsPerCondition;
}

size_t updates_in(const Command& command) {
  const auto* part = std::get_if<CommitPart>(&command);
  return part != nullptr ? part->updates.size() : updates_of(command).size();
}

// The leader takes out what a commit read, after a check that is far quicker than applying as many bytes.
size_t logged_of(size_t bytes, const Command& command) {
  constexpr size_t kCheckedPerByteApplied = 16;
  const auto* commit = std::get_if<Commit>(&command);
  if (commit == nullptr) return bytes;
  const size_t of_reads = commit->reads.packed.size() + commit->proof.reads.size();
  return bytes - of_reads + of_reads / kCheckedPerByteApplied;
}

// A part's updates are short, but each is staged in the store, and one that reads its node is worked out.
size_t weight_of_part(const Command& command) {
  constexpr size_t kOfUpdate = kWeightOfMicrosecond;
  constexpr size_t kOfRead = 8 * kWeightOfMicrosecond;
  const auto* part = std::get_if<CommitPart>(&command);
  if (part == nullptr) return 0;
  return part->updates.size() * kOfUpdate +
         static_cast<size_t>(std::ranges::count_if(part->updates, needs_old_value)) * kOfRead;
}

}  // namespace

void LargeWrites::submit(Instant now, AttachmentId attachment, wire::Message&& message) {
  const wire::Request* const request = request_in(message);
  if (request == nullptr) return on_turn_(now, attachment, std::move(message));
  const SessionId session = request->session.id;
  const size_t bytes = codec::size_of(*request);
  const size_t weight = weight_of_part(request->command);
  const size_t logged = logged_of(bytes, request->command);
  const size_t updates = updates_in(request->command);
  const size_t work = updates > 0 ? wire::work_of(updates, logged) : 0;
  const bool is_of_job = work > 0 && pace_.on_request(now, session, work) && work > kWorkThatNeverYields;
  std::vector<state::Touch> cold = warming_.cold_touches(now, request->command);
  if (!cold.empty() && cold.size() <= kMostTrustedTouches && trusts_run(now, request->command)) {
    // They are made while it commits, as on a follower.
    warming_.on_warmed(now, cold);
    parts_.host.warm(std::exchange(cold, {}));
  }
  const bool is_next = !held_.contains(session) && !must_await_term(request->command);
  const bool is_for_scout = is_next && needs_scout(now, request->command);
  if (is_next && !is_for_scout && weight == 0 && cold.empty() && (!is_of_job || !pace_.is_holding_back()) &&
      ((logged <= parts_.options.large_write && !is_paced(request->command)) ||
       (!is_turn_awaited() && !is_shut(now))))
    return pass(now, {attachment, std::move(message), bytes, logged, work, is_of_job});
  if (!has_room_for(session, bytes)) {
    ++parts_.counters.refusals;
    return parts_.attachments.send(
        attachment, wire::Reply{request->route, session, request->number, false, {Status::retry}});
  }
  std::list<Held>& queue = held_[session];
  queue.push_back({attachment, std::move(message), bytes, logged, work, is_of_job});
  queue.back().weight = weight;
  held_bytes_like(bytes) += bytes + sizeof(Held);
  if (!cold.empty()) ++parts_.counters.requests_warmed;
  if (is_for_scout) return send_scout(session, kHeavy, std::move(cold));  // One errand does both.
  if (!cold.empty()) {
    queue.back().is_warm = false;
    cold_[++last_serial_] = &queue.back();
    parts_.host.scout({parts_.proposer.logged().term, Scouting::OfKeys{last_serial_}, std::move(cold)});
  }
  if (queue.size() == 1) advance(now, session);
}

void LargeWrites::on_warmed(Instant now, uint64_t serial) {
  const auto warmed = cold_.extract(serial);
  LARCH_CHECK(warmed && !warmed.mapped()->is_warm);
  Held& held = *warmed.mapped();
  held.is_warm = true;
  const SessionId session = request_of(held.message).session.id;
  if (&held == &held_.at(session).front()) advance(now, session);
}

size_t& LargeWrites::held_bytes_like(size_t bytes) {
  return bytes > parts_.options.large_write ? large_bytes_ : small_bytes_;
}

// Neither size takes the other's room. Pipelines, which may be stuck behind a large write, leave half of the
// small ones' room to sessions that have nothing here.
bool LargeWrites::has_room_for(SessionId session, size_t bytes) const {
  const size_t room = parts_.options.max_held_bytes;
  if (bytes > parts_.options.large_write) return large_bytes_ < room;
  return small_bytes_ < (held_.contains(session) ? room / 2 : room);
}

bool LargeWrites::is_shut(Instant now, size_t ignored_work) const {
  return unapplied_.total().heavy - ignored_work >= parts_.options.large_write_window ||
         (room_in_feed_ && now < paced_until_);
}

// Until earlier terms have applied, the store can't tell what it will meet.
bool LargeWrites::must_await_term(const Command& command) const {
  return !parts_.proposer.first_entry_applied() &&
         (!updates_of(command).empty() || conditions_in(command) > 0 ||
          std::holds_alternative<Merge>(command));
}

// A run guesses and kills where somebody has just read, so the store mostly knows the way. Nearly every save
// does one or the other, and to wait for another thread would lengthen its turn. See
// journal/one-memory-of-writes.md.
bool LargeWrites::trusts_run(Instant now, const Command& command) const {
  const auto* commit = std::get_if<Commit>(&command);
  return commit != nullptr && commit->is_of_run && commit->conditions.empty() &&
         commit->guesses.size() <= kMostTrustedGuesses && now >= doubts_runs_until_;
}

void LargeWrites::on_applied(Instant now, const state::Outcome& outcome, Duration took) {
  merging_ = outcome.merging;
  pace_.on_applied(now, took);
  if (took > kSuspectApply)
    doubts_runs_until_ = std::max(doubts_runs_until_, now + std::min(took * kDoubtPerStall, kLongestDoubt));
}

// Most values are short, so a few reads at a time are spared the wait.
bool LargeWrites::needs_scout(Instant now, const Command& command) const {
  if (state::needs_scout(command, merging_)) return true;
  if (state::ranges_tested_by(command) > 0 && !trusts_run(now, command)) return true;
  if (const size_t reads = reads_in(command); reads > 0) {
    if (now < wary_until_ || unapplied_.total().unweighed + reads > parts_.options.max_unweighed_reads)
      return true;
  }
  return std::ranges::any_of(unapplied_.large_merges(), [&](const Merge& merge) {
    return state::needs_scout(command, {Span::subtree(merge.source), Span::subtree(merge.destination)});
  });
}

bool LargeWrites::takes_turns(const Held& held) const {
  return held.logged_bytes > parts_.options.large_write || held.weight > kHeavy ||
         is_paced(request_of(held.message).command) ||
         (std::max(held.weight, held.timed_weight) > 0 &&
          unapplied_.total().light >= parts_.options.light_work_window);
}

void LargeWrites::send_scout(SessionId session, size_t patience, std::vector<state::Touch> touches) {
  Command& command = request_in(held_.at(session).front().message)->command;
  const std::list<Merge>& starting = unapplied_.large_merges();
  state::Errand errand{std::move(command), {starting.begin(), starting.end()}, patience};
  parts_.host.scout(
      {parts_.proposer.logged().term, Scouting::OfRequest{session, std::move(errand)}, std::move(touches)});
}

void LargeWrites::on_scouted(Instant now, Scouting&& scouting) {
  warming_.on_warmed(now, scouting.touches);
  if (const auto* keys = std::get_if<Scouting::OfKeys>(&scouting.what)) return on_warmed(now, keys->serial);
  auto& scouted = std::get<Scouting::OfRequest>(scouting.what);
  LARCH_CHECK(scouted.errand.patience != SIZE_MAX || long_scouts_ > 0);
  if (scouted.errand.patience == SIZE_MAX) --long_scouts_;
  Held& first = held_.at(scouted.session).front();
  LARCH_CHECK(first.is_warm);
  request_in(first.message)->command = std::move(scouted.errand.command);
  first.had_long_scout = scouted.errand.patience == SIZE_MAX;
  const bool is_slow = scouted.report.of_conditions > 0 && scouted.effort > kLongestConditions;
  if (scouted.report.gave_up || (is_slow && !std::exchange(first.was_slow, true))) {
    if (long_scouts_ + awaiting_long_scout_.size() >= kMostLongScouts &&
        std::holds_alternative<wire::Escrowed>(first.message))
      deposits_heavy_until_ = now + kWariness;
    return awaiting_long_scout_.push_back(scouted.session);
  }
  if (is_slow) request_in(first.message)->command = Commit{.refusal = Refusal{Refusal::Cause::too_slow}};
  weigh(now, first, is_slow ? state::Report{} : scouted.report, scouting.took);
  advance(now, scouted.session);
}

void LargeWrites::weigh(Instant now, Held& held, const state::Report& report, Duration took) {
  held.is_scouted = true;
  held.is_large_merge = report.is_large_merge;
  held.is_huge_merge = report.is_large_merge && report.is_huge_merge;
  held.has_heavy_conditions = report.of_conditions > kHeavy;
  held.weight = report.weight + report.of_conditions;
  if (report.of_conditions > 0) held.timed_weight = static_cast<size_t>(took / 1us) * kWeightOfMicrosecond;
  const Command& command = request_in(held.message)->command;
  if (held.weight > kHeavy && !state::needs_scout(command, merging_) && state::ranges_tested_by(command) == 0)
    wary_until_ = now + kWariness;
}

// Passes a session's requests until one has to wait.
void LargeWrites::advance(Instant now, SessionId session) {
  for (std::list<Held>& queue = held_.at(session); !queue.empty(); pass_first(now, queue)) {
    Held& first = queue.front();
    const Command& command = request_in(first.message)->command;
    if (!first.is_warm) return;
    if (!parts_.attachments.attached(first.attachment)) continue;
    if (must_await_term(command)) return awaiting_term_.push_back(session);
    if (!first.is_scouted && needs_scout(now, command)) return send_scout(session, kHeavy);
    if (first.is_large_merge && room_in_feed_) return awaiting_room_in_feed_.push_back(session);
    if (first.is_huge_merge && (unlisted_.size() >= kMostUnlistedMerges || !awaiting_listing_.empty()))
      return (first.had_long_scout ? awaiting_listing_ : awaiting_long_scout_).push_back(session);
    const bool yields = first.is_of_job && (pace_.is_holding_back() || takes_turns(first));
    if (!yields && !takes_turns(first)) continue;
    if (first.weight > kHeavy && is_shut(now) && std::holds_alternative<wire::Escrowed>(first.message))
      deposits_heavy_until_ = now + kWariness;
    return (first.has_heavy_conditions ? turns_of_conditions_
            : yields                   ? turns_of_jobs_
                                       : turns_)
        .push_back(session);
  }
  held_.erase(session);
  LARCH_CHECK(!held_.empty() || (large_bytes_ == 0 && small_bytes_ == 0 && long_scouts_ == 0));
}

void LargeWrites::pass_first(Instant now, std::list<Held>& queue) {
  LARCH_CHECK(queue.front().is_warm);
  LARCH_CHECK(held_bytes_like(queue.front().bytes) >= queue.front().bytes + sizeof(Held));
  held_bytes_like(queue.front().bytes) -= queue.front().bytes + sizeof(Held);
  // What came by an attachment that has ended will be sent again.
  if (parts_.attachments.attached(queue.front().attachment)) pass(now, std::move(queue.front()));
  queue.pop_front();
}

void LargeWrites::pass(Instant now, Held&& held) {
  const wire::Request& request = *request_in(held.message);
  const SessionId session = request.session.id;
  std::optional<Merge> large_merge;
  if (held.is_large_merge) large_merge = std::get<Merge>(request.command);
  if (held.is_huge_merge) unlisted_.push_back({std::get<Merge>(request.command)});
  if (room_in_feed_ && takes_turns(held)) {
    const Duration cost = kTimeForRoom * static_cast<int64_t>(held.logged_bytes) /
                          static_cast<int64_t>(std::max(*room_in_feed_, kLeastRoom));
    paced_until_ = std::min(std::max(paced_until_, now - kMostCredit) + cost, now + kMostDebt);
  }
  UnappliedWork::Work work{.unweighed = held.is_scouted ? 0 : reads_in(request.command)};
  const size_t weight = std::max(held.weight, held.timed_weight);
  if (takes_turns(held)) {
    work.heavy = held.logged_bytes + std::min(weight, parts_.options.large_write_window);
  } else {
    work.light = weight;
  }
  if (held.work > 0) pace_.on_passed(now, session, held.work);
  if (held.is_of_job && pace_.is_holding_back()) {
    work.of_jobs = held.work;
    // Only a Reply can tell the job its grain.
    if (auto* escrowed = std::get_if<wire::Escrowed>(&held.message))
      held.message = wire::Request(std::move(escrowed->request));
  }
  on_turn_(now, held.attachment, std::move(held.message));
  unapplied_.add(session, work, std::move(large_merge));
}

// One group with heavy conditions may fill the window. In a single line, a write would wait for them all.
SessionId LargeWrites::take_next_turn(Instant now) {
  const bool has_writes = !turns_.empty() || !turns_of_jobs_.empty();
  const bool is_group = !has_writes || (owed_to_writes_ == 0 && !turns_of_conditions_.empty());
  const bool jobs_may_go = !turns_of_jobs_.empty() && pace_.is_open(now, unapplied_.total().of_jobs);
  if (!is_group) job_went_last_ = jobs_may_go && (turns_.empty() || !job_went_last_);
  std::deque<SessionId>& line = is_group ? turns_of_conditions_ : job_went_last_ ? turns_of_jobs_ : turns_;
  if (line.empty()) return {};
  const SessionId session = take_first(line);
  const Held& held = held_.at(session).front();
  const size_t work = held.logged_bytes + held.weight;
  if (is_group) {
    owed_to_writes_ = std::min(work, kMostWindowsOwed * parts_.options.large_write_window);
  } else {
    owed_to_writes_ -= std::min(work, owed_to_writes_);
  }
  return session;
}

void LargeWrites::forget_listed(const FeedLag& feed) {
  for (HugeMerge& huge : unlisted_) {
    const bool has_applied = std::ranges::none_of(unapplied_.large_merges(), [&](const Merge& merge) {
      return merge.source == huge.merge.source && merge.destination == huge.merge.destination;
    });
    if (has_applied) huge.number = std::min(huge.number, feed.merges_applied);
  }
  std::erase_if(unlisted_, [&](const HugeMerge& huge) { return huge.number <= feed.merges_listed; });
}

Instant LargeWrites::poll(Instant now, bool followers_lag, const FeedLag& feed) {
  pace_.poll(now, followers_lag);
  room_in_feed_ = feed.room;
  unapplied_.forget_applied();
  forget_listed(feed);
  while (!awaiting_term_.empty() && parts_.proposer.first_entry_applied())
    advance(now, take_first(awaiting_term_));
  while (!awaiting_room_in_feed_.empty() && !room_in_feed_) advance(now, take_first(awaiting_room_in_feed_));
  while (!awaiting_listing_.empty() && unlisted_.size() < kMostUnlistedMerges && !room_in_feed_ &&
         !is_shut(now)) {
    const SessionId session = take_first(awaiting_listing_);
    pass_first(now, held_.at(session));
    advance(now, session);
  }
  while (!awaiting_long_scout_.empty() && long_scouts_ < kMostLongScouts) {
    const SessionId session = take_first(awaiting_long_scout_);
    if (parts_.attachments.attached(held_.at(session).front().attachment)) {
      ++long_scouts_;
      send_scout(session, SIZE_MAX);
    } else {
      advance(now, session);
    }
  }
  for (; is_turn_awaited() && !is_shut(now); unapplied_.forget_applied()) {
    const SessionId session = take_next_turn(now);
    if (!session) break;
    pass_first(now, held_.at(session));
    advance(now, session);
  }
  pass_holders(now);
  return turns_of_jobs_.empty() ? kNever : pace_.next_opening(now);
}

// What fills the window may be at the gate, waiting for the end of a claim. So that doesn't count for its
// holder.
void LargeWrites::pass_holders(Instant now) {
  const auto is_holder = [this](SessionId session) { return parts_.gate.may_be_awaited(session); };
  for (std::deque<SessionId>* line : {&turns_, &turns_of_conditions_, &turns_of_jobs_}) {
    while (!is_shut(now, unapplied_.heavy_at_gate())) {
      const auto holder = std::ranges::find_if(*line, is_holder);
      if (holder == line->end()) break;
      const SessionId session = *holder;
      line->erase(holder);
      pass_first(now, held_.at(session));
      advance(now, session);
    }
  }
}

}  // namespace larch::server
