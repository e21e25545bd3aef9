#include "server/leader/large_writes.h"

#include <algorithm>

#include "base/codec.h"
#include "tree/reach.h"

namespace larch::server {
namespace {

// A quarter of the least pace of a store (storage/write_pace.h).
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

}  // namespace

void LargeWrites::submit(Instant now, AttachmentId attachment, wire::Message&& message) {
  const wire::Request* const request = request_in(message);
  if (request == nullptr) return on_turn_(now, attachment, std::move(message), nullptr);
  const SessionId session = request->session.id;
  const size_t bytes = codec::size_of(*request);
  const std::shared_ptr<const Cordon> obstacle = obstacle_to(request->command);
  if (!obstacle && !held_.contains(session) && !must_await_term(request->command) &&
      !needs_scout(now, request->command) &&
      (bytes <= parts_.options.large_write || (turns_.empty() && !is_shut(now))))
    return pass(now, {attachment, std::move(message), bytes});
  if (held_bytes_ >= parts_.options.max_held_bytes) {
    ++parts_.counters.refusals;
    return parts_.attachments.send(
        attachment, wire::Reply{request->route, session, request->number, false, {Status::retry}});
  }
  std::list<Held>& queue = held_[session];
  queue.push_back({attachment, std::move(message), bytes, obstacle});
  held_bytes_ += bytes + sizeof(Held);
  if (queue.size() == 1) advance(now, session);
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

std::shared_ptr<const Cordon> LargeWrites::obstacle_to(const Command& command) const {
  const std::shared_ptr<const Cordon> cordon = parts_.history.cordon();
  const auto is_kept_out = [&](const Span& span) { return cordon->overlaps(span); };
  return cordon && std::ranges::any_of(spans_written(command), is_kept_out) ? cordon : nullptr;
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
  if (conditions_in(command) > 0)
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
  first.findings.reset();
  if (++first.scouts_repeated == kScoutsBeforeCordon) return awaiting_cordon_.push_back(scouted.session);
  awaiting_writes_.emplace_back(first.cordon ? first.cordon->last_write : parts_.proposer.last_added(),
                                scouted.session);
}

bool LargeWrites::weigh(Instant now, Held& held, const state::Report& report, Duration took) {
  held.is_scouted = true;
  held.is_large_merge = report.is_large_merge;
  held.weight = report.weight;
  size_t of_conditions = 0;
  for (const state::Report::OfCondition& condition : report.conditions) of_conditions += condition.weight;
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

// Else steady writes in a group's range could keep it from the log for ever.
void LargeWrites::tend_cordon(Instant now) {
  if (parts_.history.cordon()) return;
  while (!behind_cordon_.empty()) advance(now, take_first(behind_cordon_));
  if (awaiting_cordon_.empty()) return;
  const SessionId session = take_first(awaiting_cordon_);
  Held& first = held_.at(session).front();
  std::vector<Span> spans;
  for (const Condition& condition : std::get<Atomic>(request_in(first.message)->command).conditions)
    spans.push_back(span_of(condition));
  first.cordon = parts_.history.cordon_off(std::move(spans));
  awaiting_writes_.emplace_front(first.cordon->last_write, session);
}

// Passes a session's requests until one has to wait.
void LargeWrites::advance(Instant now, SessionId session) {
  for (std::list<Held>& queue = held_.at(session); !queue.empty(); pass_first(now, queue)) {
    const Held& first = queue.front();
    const Command& command = request_in(first.message)->command;
    if (!parts_.attachments.attached(first.attachment)) continue;
    if (must_await_term(command)) return awaiting_term_.push_back(session);
    if (!first.obstacle.expired()) return behind_cordon_.push_back(session);
    if (!first.is_scouted && needs_scout(now, command)) return send_scout(session, kHeavy);
    if (!takes_turns(first)) continue;
    if (first.weight > kHeavy && is_shut(now) && std::holds_alternative<wire::Escrowed>(first.message))
      deposits_heavy_until_ = now + kWariness;
    return turns_.push_back(session);
  }
  held_.erase(session);
}

void LargeWrites::pass_first(Instant now, std::list<Held>& queue) {
  held_bytes_ -= queue.front().bytes + sizeof(Held);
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
