#include "server/leader/large_writes.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "tree/reach.h"

namespace larch::server {
namespace {

// A quarter of the least pace of a store (storage/compaction/write_pace.h).
constexpr Duration kTrickleTimePerByte = 1us;
// About a millisecond to apply. An ordinary save must not have to take turns with large writes.
constexpr size_t kHeavy = 256 << 10;
constexpr size_t kWeightOfMicrosecond = kHeavy / 1000;
// A read also unpacks the values that lie beside its key, which only the clock shows.
constexpr Duration kSlowConditions = 2ms;
// Conditions that were written meanwhile are scouted again, rather than hold the applying thread this long.
constexpr Duration kLongConditions = 20ms;
// Most often the session's own writes overtook the first, and they have ended.
constexpr size_t kScoutsBeforeCordon = 2;
// Half of the threads, so that the others stay free for ordinary saves.
constexpr size_t kMostLongScouts = 4;
// An increment leaves a short value, so a long one is read only once unless it fails.
constexpr size_t kIncrementsPerCondition = 16;
constexpr Duration kWariness = 1s;

const wire::Request* request_in(const wire::Message& message) {
  const auto* escrowed = std::get_if<wire::Escrowed>(&message);
  return escrowed != nullptr ? &escrowed->request : std::get_if<wire::Request>(&message);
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

size_t weight_of_conditions(const state::Report& report) {
  size_t weight = 0;
  for (const state::Report::OfCondition& condition : report.conditions) weight += condition.weight;
  return weight;
}

}  // namespace

void LargeWrites::submit(Instant now, AttachmentId attachment, wire::Message&& message) {
  const wire::Request* const request = request_in(message);
  if (request == nullptr) return on_turn_(now, attachment, std::move(message), nullptr);
  const SessionId session = request->session.id;
  const size_t bytes = codec::size_of(*request);
  if (!held_.contains(session) && !overtaken_.contains(session) && !writes_in_cordon(request->command) &&
      !must_await_term(request->command) && !needs_scout(now, request->command) &&
      (bytes <= parts_.options.large_write || (turns_.empty() && !is_shut(now))))
    return pass(now, {attachment, std::move(message), bytes});
  if (!has_room_for(session, bytes)) {
    ++parts_.counters.refusals;
    return parts_.attachments.send(
        attachment, wire::Reply{request->route, session, request->number, false, {Status::retry}});
  }
  std::list<Held>& queue = held_[session];
  queue.push_back({attachment, std::move(message), bytes});
  held_bytes_like(bytes) += bytes + sizeof(Held);
  if (queue.size() == 1) advance(now, session);
}

void LargeWrites::on_applied(const state::Outcome& outcome) {
  merging_ = outcome.merging;
  for (const state::Outgoing& outgoing : outcome.outgoing) {
    const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
    if (reply == nullptr) continue;
    if (reply->result.status == Status::retry) {
      if (reply->result.value == state::kConditionsUntested) overtaken_[reply->session] = reply->number;
    } else if (const auto found = overtaken_.find(reply->session);
               found != overtaken_.end() && found->second <= reply->number) {
      overtaken_.erase(found);
    }
  }
  for (const SessionId session : outcome.ended) overtaken_.erase(session);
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

bool LargeWrites::is_shut(Instant now) const {
  return unapplied_.total().heavy >= parts_.options.large_write_window ||
         (followers_lag_ && now < next_trickle_);
}

// Until earlier terms have applied, the store can't tell what it will meet.
bool LargeWrites::must_await_term(const Command& command) const {
  return !parts_.proposer.first_entry_applied() &&
         (!updates_of(command).empty() || conditions_in(command) > 0 ||
          std::holds_alternative<Merge>(command));
}

bool LargeWrites::writes_in_cordon(const Command& command) const {
  const std::shared_ptr<const Cordon> cordon = parts_.history.cordon();
  const auto is_kept_out = [&](const Span& span) { return cordon->overlaps(span); };
  return cordon && std::ranges::any_of(spans_written(command), is_kept_out);
}

// Most values are short, so a few reads at a time are spared the wait.
bool LargeWrites::needs_scout(Instant now, const Command& command) const {
  if (state::needs_scout(command, merging_)) return true;
  if (const size_t reads = reads_in(command); reads > 0) {
    if (now < wary_until_ || unapplied_.total().unweighed + reads > parts_.options.max_unweighed_reads)
      return true;
  }
  return std::ranges::any_of(unapplied_.large_merges(), [&](const Merge& merge) {
    return state::needs_scout(command, {Span::subtree(merge.source), Span::subtree(merge.destination)});
  });
}

bool LargeWrites::takes_turns(const Held& held) const {
  return held.bytes > parts_.options.large_write || held.weight > kHeavy ||
         (std::max(held.weight, held.timed_weight) > 0 &&
          unapplied_.total().light >= parts_.options.light_work_window);
}

void LargeWrites::send_scout(SessionId session, size_t patience) {
  Held& first = held_.at(session).front();
  const Command& command = request_in(first.message)->command;
  if (conditions_in(command) > 0 && std::holds_alternative<Atomic>(command))
    first.findings = std::make_unique<Findings>(parts_.history, parts_.proposer.last_applied(), first.cordon);
  const std::list<Merge>& starting = unapplied_.large_merges();
  scout_({session, {command, {starting.begin(), starting.end()}, patience}});
}

void LargeWrites::on_scouted(Instant now, const Scouting::OfRequest& scouted, Duration took) {
  if (scouted.errand.patience == SIZE_MAX) --long_scouts_;
  Held& first = held_.at(scouted.session).front();
  if (scouted.report.gave_up) {
    first.findings.reset();
    if (long_scouts_ + awaiting_long_scout_.size() >= kMostLongScouts &&
        std::holds_alternative<wire::Escrowed>(first.message))
      deposits_heavy_until_ = now + kWariness;
    return awaiting_long_scout_.push_back(scouted.session);
  }
  if (weigh(now, first, scouted.report, took)) return advance(now, scouted.session);
  // If a cordon that spares some is not enough, the next goes round them all.
  if (++first.scouts_repeated == kScoutsBeforeCordon)
    spare_cheap_busy_conditions(first, scouted.report, took);
  first.findings.reset();
  if (first.scouts_repeated >= kScoutsBeforeCordon) return await_cordon(scouted.session);
  awaiting_writes_.emplace_back(parts_.proposer.last_added(), scouted.session);
}

bool LargeWrites::weigh(Instant now, Held& held, const state::Report& report, Duration took) {
  held.is_scouted = true;
  held.is_large_merge = report.is_large_merge;
  held.weight = report.weight;
  const size_t of_conditions = weight_of_conditions(report);
  const Command& command = request_in(held.message)->command;
  if (report.weight + of_conditions > kHeavy && !state::needs_scout(command, merging_))
    wary_until_ = now + kWariness;
  if (report.conditions.empty()) took = {};
  const bool is_costly =
      of_conditions > parts_.options.costly_conditions || took > kSlowConditions || held.scouts_repeated > 0;

  size_t of_unknown = of_conditions;
  size_t overtaken = 0;
  if (is_costly) {
    for (const state::Report::OfCondition& condition : report.conditions)
      held.findings->add(condition.finding);
    const std::vector<state::Finding>& known = held.findings->still_known(std::get<Atomic>(command));
    for (size_t position = 0; position < known.size(); ++position) {
      const state::Report::OfCondition& condition = report.conditions[position];
      if (known[position] != state::Finding::unknown) of_unknown -= condition.weight;
      if (known[position] != condition.finding) ++overtaken;
    }
  } else {
    held.findings.reset();
  }
  const auto microseconds = static_cast<size_t>(took / 1us) * of_unknown / std::max<size_t>(of_conditions, 1);
  held.weight += of_unknown;
  held.timed_weight = microseconds * kWeightOfMicrosecond;

  const Duration time = static_cast<int64_t>(microseconds) * 1us;
  return overtaken == 0 || (time <= kLongConditions && of_unknown <= parts_.options.large_write_window);
}

// The applying thread can test those again, so their writers need not wait. Half of what weigh() allows.
void LargeWrites::spare_cheap_busy_conditions(Held& held, const state::Report& report, Duration took) const {
  const auto shares = static_cast<size_t>(took / kLongConditions) + 1;
  size_t room = std::min(parts_.options.large_write_window, weight_of_conditions(report) / shares) / 2;
  const auto& group = std::get<Atomic>(request_in(held.message)->command);
  for (size_t position = 0; position < report.conditions.size(); ++position) {
    const size_t weight = report.conditions[position].weight;
    if (weight > room || !held.findings->is_busy(group.conditions[position])) continue;
    room -= weight;
    held.spared.push_back(position);
  }
}

void LargeWrites::await_cordon(SessionId session) {
  Held& first = held_.at(session).front();
  first.cordon.reset();
  first.is_under_way = false;
  if (clearing_) clearing_->writers.erase(session);
  awaiting_cordon_.push_back(session);
}

// Else steady writes in a group's range could keep it from the log for ever.
void LargeWrites::tend_cordon(Instant now) {
  if (!parts_.history.cordon()) {
    if (const std::optional<Instant> since = std::exchange(cordon_since_, std::nullopt)) {
      catching_up_ = behind_cordon_;
      catch_up_until_ = now + (now - *since);
    }
    while (!behind_cordon_.empty()) advance(now, take_first(behind_cordon_));
    if (!awaiting_cordon_.empty() && !lets_pipelines_catch_up(now))
      raise_cordon(now, take_first(awaiting_cordon_));
  }
  if (!clearing_ || !clearing_->writers.empty()) return;
  const Cordon& cordon = *held_.at(clearing_->session).front().cordon;
  if (clearing_->admits_small_writes) {
    if (!clearing_->last_queued_write) clearing_->last_queued_write = cordon.last_write;
    if (unapplied_.total().heavy > 0 && !parts_.proposer.has_applied(*clearing_->last_queued_write)) return;
    clearing_->admits_small_writes = false;
    list_writers_under_way();
    if (!clearing_->writers.empty()) return;
  }
  for (size_t& clear = clearing_->clear_spans; clear < cordon.spans.size(); ++clear) {
    if (parts_.history.expects_write_in(cordon.spans[clear])) return;
  }
  awaiting_writes_.emplace_front(cordon.last_write, clearing_->session);
  clearing_.reset();
}

// Else a pipeline whose requests need scouts or turns would gain only one for each cordon.
bool LargeWrites::lets_pipelines_catch_up(Instant now) {
  for (; !catching_up_.empty() && now < catch_up_until_; catching_up_.pop_front()) {
    const auto queue = held_.find(catching_up_.front());
    if (queue != held_.end() && queue->second.size() > 1 && queue->second.front().is_under_way) return true;
  }
  return false;
}

void LargeWrites::raise_cordon(Instant now, SessionId session) {
  cordon_since_ = now;
  Held& first = held_.at(session).front();
  const std::vector<Condition>& conditions = std::get<Atomic>(request_in(first.message)->command).conditions;
  std::vector<Span> spans;
  for (size_t position = 0; position < conditions.size(); ++position) {
    if (!std::ranges::binary_search(first.spared, position)) spans.push_back(span_of(conditions[position]));
  }
  first.spared.clear();
  first.cordon = parts_.history.cordon_off(std::move(spans));
  first.is_under_way = true;
  clearing_.emplace(Clearing{session});
  list_writers_under_way();
}

void LargeWrites::list_writers_under_way() {
  for (const auto& [writer, queue] : held_) {
    const Held& first = queue.front();
    if (first.is_under_way && !first.cordon && writes_in_cordon(request_in(first.message)->command))
      clearing_->writers.insert(writer);
  }
}

// A write that takes turns goes on only if it was under way when the cordon rose. Else small writes would
// wait for the whole queue with it.
bool LargeWrites::must_await_cordon_fall(SessionId session, const Held& first) const {
  if (first.cordon) return false;
  const bool is_early = clearing_ && clearing_->admits_small_writes;
  const bool goes_on =
      takes_turns(first) ? is_early && clearing_->writers.contains(session) : is_early || first.is_under_way;
  return !goes_on && writes_in_cordon(request_in(first.message)->command);
}

// Passes a session's requests until one has to wait.
void LargeWrites::advance(Instant now, SessionId session) {
  for (std::list<Held>& queue = held_.at(session); !queue.empty(); pass_first(now, queue)) {
    Held& first = queue.front();
    const wire::Request& request = *request_in(first.message);
    const Command& command = request.command;
    if (!parts_.attachments.attached(first.attachment)) continue;
    if (must_await_term(command)) return awaiting_term_.push_back(session);
    first.is_under_way = !must_await_cordon_fall(session, first);
    if (!first.is_under_way) {
      if (clearing_) clearing_->writers.erase(session);
      return behind_cordon_.push_back(session);
    }
    if (const auto overtaken = overtaken_.find(session); overtaken != overtaken_.end() &&
                                                         overtaken->second == request.number &&
                                                         !first.is_scouted && conditions_in(command) > 0) {
      first.scouts_repeated = kScoutsBeforeCordon;
      return await_cordon(session);
    }
    if (!first.is_scouted && needs_scout(now, command)) return send_scout(session, kHeavy);
    if (!takes_turns(first)) continue;
    if (first.weight > kHeavy && is_shut(now) && std::holds_alternative<wire::Escrowed>(first.message))
      deposits_heavy_until_ = now + kWariness;
    // A cordon holds up others, so its group goes second. If it went first, such groups could take every
    // turn.
    turns_.insert(first.cordon && !turns_.empty() ? turns_.begin() + 1 : turns_.end(), session);
    return;
  }
  held_.erase(session);
}

void LargeWrites::pass_first(Instant now, std::list<Held>& queue) {
  held_bytes_like(queue.front().bytes) -= queue.front().bytes + sizeof(Held);
  if (clearing_) clearing_->writers.erase(request_in(queue.front().message)->session.id);
  // What came by an attachment that has ended will be sent again.
  if (parts_.attachments.attached(queue.front().attachment)) pass(now, std::move(queue.front()));
  queue.pop_front();
}

void LargeWrites::pass(Instant now, Held&& held) {
  const wire::Request& request = *request_in(held.message);
  const SessionId session = request.session.id;
  std::optional<Merge> large_merge;
  if (held.is_large_merge) large_merge = std::get<Merge>(request.command);
  UnappliedWork::Work work{.unweighed = held.is_scouted ? 0 : reads_in(request.command)};
  const size_t weight = std::max(held.weight, held.timed_weight);
  if (takes_turns(held)) {
    work.heavy = held.bytes + std::min(weight, parts_.options.large_write_window);
    next_trickle_ = now + static_cast<int64_t>(work.heavy) * kTrickleTimePerByte;
  } else {
    work.light = weight;
  }
  on_turn_(now, held.attachment, std::move(held.message), std::move(held.findings));
  unapplied_.add(session, work, std::move(large_merge));
}

void LargeWrites::poll(Instant now, bool followers_lag) {
  followers_lag_ = followers_lag;
  unapplied_.forget_applied();
  while (!awaiting_term_.empty() && parts_.proposer.first_entry_applied())
    advance(now, take_first(awaiting_term_));
  tend_cordon(now);
  for (; !awaiting_writes_.empty() && parts_.proposer.has_applied(awaiting_writes_.front().first);
       awaiting_writes_.pop_front()) {
    const SessionId session = awaiting_writes_.front().second;
    const bool holds_up_others = held_.at(session).front().cordon != nullptr;
    awaiting_long_scout_.insert(holds_up_others ? awaiting_long_scout_.begin() : awaiting_long_scout_.end(),
                                session);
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
  for (; !turns_.empty() && !is_shut(now); unapplied_.forget_applied()) {
    const SessionId session = take_first(turns_);
    pass_first(now, held_.at(session));
    advance(now, session);
  }
}

}  // namespace larch::server
