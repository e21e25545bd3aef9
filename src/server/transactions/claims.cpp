// Claims wait in order of arrival. A write waits only for a turn that has begun. A lock call also waits
// behind earlier claims while turns use its names, but never fails for that. A session whose lock a claim
// awaits passes all that wait. A turn begins once its locks are free, or their holders have taken too long,
// and ends when its session writes or commits, loses its agent, or runs out of time.
#include "server/transactions/claims.h"

#include <algorithm>
#include <iterator>

#include "base/parts.h"
#include "base/planted.h"

namespace larch::server {
namespace {

constexpr Duration kLongestAbsence = 2s;
// The lock's holder may be waiting for a turn, and the leader can't tell. With a frozen claimant's turn
// after it, this must stay under 2 s.
constexpr Duration kLongestPause = 300ms;
constexpr Duration kNextLookOfCall = 50ms;
constexpr size_t kMostCallsInLine = 256;  // Each looks at the others that often.
// Else the crowd's answers could make the next holder late too. With one more turn, it is no more than 2 s.
constexpr Duration kBetweenRollsOfLobbies = 400ms;
constexpr size_t kMostPassed = 4;
constexpr Duration kLongestPlace = 2 * kLongestClaim;
constexpr Duration kLongestWaitForMerges = 10s;  // New ones may keep coming.
constexpr std::chrono::milliseconds kAsGoodAsEver = 1h;
constexpr SpanBudget kMostOfOneWrite{kMaxClaimedSpans, 32 << 10};

const Claim& claim_in(const wire::Reads& reads) { return std::get<Claim>(reads.reads.front()); }

// It sorts before every node.
Span span_of_lock(const Key& name) { return Span::subtree({'\1' + name.bytes}); }

// A commit in parts is merged into the common ancestors of its sets.
std::vector<Span> footprint_of(const Commit& commit, std::vector<Span> writes) {
  if (commit.parts == 0) return writes;
  const auto global_at = [](const std::string& bound) {
    return Span::subtree({bound.substr(0, bound.find('\0')) + '\0'});
  };
  for (Span& span : writes) span = {global_at(span.begin).begin, global_at(span.end).end};
  return united(std::move(writes));
}

}  // namespace

bool Claims::is_for(const wire::Reads& reads) {
  if (reads.reads.empty() || !std::holds_alternative<Claim>(reads.reads.front())) return false;
  try {
    check(reads.reads.front());
    return true;
  } catch (const Error&) {
    return false;
  }
}

void Claims::submit(AttachmentId attachment, wire::Reads&& reads) {
  reads.reads.resize(1);
  const SessionId session = reads.session.id;
  Turn turn{attachment, std::move(reads)};
  const auto last = claims_.find(session);
  if (const Claim& more = claim_in(turn.reads); more.hold == 0s && !more.reads.empty() && is_holder(session))
    return grow(last->second, std::move(turn));
  // A holder claims again once it has its locks. At the back of the line it would keep those from the others.
  const bool keeps_place = last != claims_.end() && entries_.at(last->second).stage != Stage::waiting &&
                           !committing_.contains(last->second);
  const Instant latest_end = keeps_place ? entries_.at(last->second).latest_end : kNever;
  const bool is_in_turn = keeps_place && entries_.at(last->second).stage != Stage::absent;
  Ticket ticket = keeps_place ? last->second : Ticket{};
  end(session);

  const Claim& claim = claim_in(turn.reads);
  // Whatever cost it that turn, such as a holder of the next record's lock, would cost the whole line theirs.
  const Ticket place{claim.place.value};
  const bool returns = place && place <= last_ticket_ && !entries_.contains(place);
  if (!ticket) ticket = returns ? place : ++last_ticket_;
  if (claim.reads.empty() && claim.locks.empty() && claim.forecasts.empty()) return answer(turn, Status::ok);
  if (behind_merges_.contains(session)) return answer(turn, Status::retry);
  if (claims_.size() >= options_.max_claims || bytes_ >= options_.max_held_bytes) {
    ++counters_.refusals;
    return answer(turn, Status::retry);
  }
  claims_[session] = ticket;
  probes_.begin(session, claim);
  Entry entry{session, Stage::waiting, with_walks_joined(claim.reads), claim.writes, weight_of(turn.reads)};
  entry.firm = claim.writes;
  entry.starts_early = claim.starts_early;
  entry.must_not_lose = claim.hold == kLongestClaim && !claim.is_of_run;
  for (const Forecast& forecast : claim.forecasts) {
    const Span& node = entry.forecast.emplace_back(Span::node(forecast.key));
    entry.reads.push_back(node);
    entry.writes.push_back(node);
    on_forecast_(node, true);
  }
  for (const ClaimedLock& lock : claim.locks) {
    entry.reads.push_back(span_of_lock(lock.name));
    if (!lock.is_shared) entry.writes.push_back(entry.reads.back());
    if (!lock.is_brief) entry.firm.push_back(entry.reads.back());
    // Else those who await the next record's lock would take each later one just ahead of this claim too.
    if (ticket != place || !lock.is_brief || lock.name.depth() == 0) continue;
    entry.reads.back().end = span_of_lock(lock.name.parent()).end;
    entry.holds_line |= std::ranges::any_of(claim.forecasts, [&](const Forecast& header) {
      return header.key != lock.name && header.key.parent_bytes() == lock.name.parent_bytes();
    });
  }
  entry.reads = united(std::move(entry.reads));
  entry.writes = united(std::move(entry.writes));
  entry.turn = std::move(turn);
  entry.latest_end = latest_end;
  std::optional<Door> door;
  if (!is_in_turn && !awaited_holders_.contains(session)) door = door_for(ticket, entry);
  add(ticket, std::move(entry), std::move(door));
}

void Claims::grow(Ticket ticket, Turn turn) {
  Entry& entry = entries_.at(ticket);
  const Claim& more = claim_in(turn.reads);
  const auto look = [&](const Span& /*span*/, Ticket other) {
    const Stage its = entries_.at(other).stage;
    turn.is_early |= other != ticket && (its == Stage::holding || its == Stage::paused);
  };
  for (const Span& span : more.reads) writes_.for_overlapping(span, look);
  for (const Span& span : more.writes) reads_.for_overlapping(span, look);
  const size_t spans = entry.reads.size() + entry.writes.size() + more.reads.size() + more.writes.size();
  turn.is_early |= spans > 4 * kMaxClaimedSpans || bytes_ >= options_.max_held_bytes;
  if (!turn.is_early) {
    step_out(ticket, entry);
    const auto add_to = [](std::vector<Span>& own, const std::vector<Span>& added) {
      own.insert(own.end(), added.begin(), added.end());
      own = united(std::move(own));
    };
    add_to(entry.reads, more.reads);
    add_to(entry.writes, more.writes);
    entry.bytes += weight_of(turn.reads);
    bytes_ += weight_of(turn.reads);
    join_line(ticket, entry);
    hold(ticket, entry);
  }
  answers_.push_back(std::move(turn));
}

void Claims::add(Ticket ticket, Entry&& entry, std::optional<Door> door) {
  wait_at(std::move(door), ticket, entry);
  bytes_ += entry.bytes;
  entries_.emplace(ticket, std::move(entry));
}

void Claims::wait_at(std::optional<Door> door, Ticket ticket, Entry& entry) {
  if (!door) return join_line(ticket, entry);
  step_out(ticket, entry);
  lobbies_[*door].insert(ticket);
  entry.door = std::move(door);
}

void Claims::join_line(Ticket ticket, Entry& entry) {
  if (entry.is_claim()) unsettled_.insert(ticket);
  if (entry.is_in_line || entry.stage == Stage::absent) return;
  step_out(ticket, entry);
  entry.is_in_line = true;
  for (const Span& span : entry.reads) reads_.insert(span, ticket);
  for (const Span& span : entry.writes) writes_.insert(span, ticket);
}

void Claims::step_out(Ticket ticket, Entry& entry) {
  lobbies_are_due_ = lobbies_are_due_ || entry.door || (entry.is_in_line && !lobbies_.empty());
  if (const auto door = std::exchange(entry.door, {})) lobbies_.at(*door).erase(ticket);
  if (!std::exchange(entry.is_in_line, false)) return;
  for (const Span& span : entry.reads) {
    reads_.erase(span, ticket);
    if (entry.stage == Stage::holding) held_.erase(span, ticket);
  }
  for (const Span& span : entry.writes) writes_.erase(span, ticket);
}

// What a full line of earlier claims have in common, if it overlaps that span. Later ones don't count, or a
// crowd that comes in by another door could keep this one shut for ever.
std::optional<Span> Claims::full_line_in(const SpanIndex<Ticket>& index, const Span& span,
                                         Ticket ticket) const {
  Span common;
  size_t waiting = 0;
  index.for_overlapping(span, [&](const Span& theirs, Ticket other) {
    if (waiting == options_.longest_line || other >= ticket || entries_.at(other).stage != Stage::waiting)
      return;
    if (theirs.begin >= common.end) waiting = 0;  // They come in the order of their beginnings.
    if (waiting++ == 0 || theirs.end < common.end) common.end = theirs.end;
    common.begin = theirs.begin;
  });
  return waiting == options_.longest_line ? std::optional(std::move(common)) : std::nullopt;
}

std::optional<Claims::Door> Claims::door_for(Ticket ticket, const Entry& entry) const {
  if (claims_.size() <= options_.longest_line) return std::nullopt;
  std::optional<Span> full;
  for (auto read = entry.reads.begin(); !full && read != entry.reads.end(); ++read)
    full = full_line_in(writes_, *read, ticket);
  for (auto write = entry.writes.begin(); !full && write != entry.writes.end(); ++write)
    full = full_line_in(reads_, *write, ticket);
  if (!full) return std::nullopt;
  for (const auto& [door, tickets] : lobbies_) {
    if (door.first < full->end && full->begin < door.second) return door;
  }
  return Door{full->begin, full->end};
}

void Claims::admit_from_lobbies() {
  for (const auto& [door, tickets] : lobbies_) {
    while (!tickets.empty()) {
      const Ticket first = *tickets.begin();
      Entry& entry = entries_.at(first);
      std::optional<Door> next = door_for(first, entry);
      if (next == door) break;
      wait_at(std::move(next), first, entry);
    }
  }
  std::erase_if(lobbies_, [](const auto& lobby) { return lobby.second.empty(); });
  lobbies_are_due_ = false;
}

void Claims::remove(Ticket ticket) {
  Entry& entry = entries_.at(ticket);
  step_out(ticket, entry);
  bytes_ -= entry.bytes;
  set_deadline(ticket, entry, kNever);
  unsettled_.erase(ticket);
  awaiting_locks_.erase(ticket);
  committing_.erase(ticket);
  long_turns_.erase(ticket);
  await_holder(entry, {});
  wake_behind(entry);
  if (entry.stage == Stage::paused) --paused_;
  for (const Span& node : entry.forecast) on_forecast_(node, false);
  if (entry.is_claim()) {
    probes_.end(entry.session);
    overlaps_.end(entry.session);
  }
  (entry.is_claim() ? claims_ : held_requests_).erase(entry.session);
  entries_.erase(ticket);
}

void Claims::wake_behind(Entry& entry) {
  for (const Ticket ticket : std::exchange(entry.behind, {})) {
    const auto found = entries_.find(ticket);
    if (found == entries_.end()) continue;
    if (!found->second.is_claim()) woken_.push_back(found->second.session);
    if (found->second.stage == Stage::waiting) unsettled_.insert(ticket);
  }
}

void Claims::set_deadline(Ticket ticket, Entry& entry, Instant deadline) {
  deadlines_.erase({std::exchange(entry.deadline, deadline), ticket});
  if (deadline != kNever) deadlines_.emplace(deadline, ticket);
}

void Claims::end(SessionId session) {
  const auto found = claims_.find(session);
  if (found == claims_.end()) return;
  // Its agent lets a session have only one Reads unanswered.
  if (const Entry& entry = entries_.at(found->second); entry.stage == Stage::waiting)
    answer(entry.turn, Status::retry);
  remove(found->second);
}

void Claims::on_logged(const wire::Request& request, const std::vector<Span>& writes) {
  const SessionId session = request.session.id;
  if (!is_holder(session)) return end(session);
  Entry& entry = entries_.at(claims_.at(session));
  if (entry.commit) return;
  const auto* commit = std::get_if<Commit>(&request.command);
  if (commit == nullptr && entry.must_not_lose) return;  // A program may write beside its transaction.
  if (commit == nullptr || writes.empty()) return end(session);
  if (commit->parts == 0 && !entry.must_not_lose && merges_in(writes).empty()) return end(session);
  entry.commit = request.number;
  entry.footprint = footprint_of(*commit, writes);
  committing_.insert(claims_.at(session));
}

void Claims::on_merging(Instant now, const std::vector<Span>& merging) {
  merging_ = merging;
  std::erase_if(behind_merges_, [&](const auto& each) {
    return now >= each.second.until || merges_in(each.second.merging).empty();
  });
}

std::vector<Span> Claims::merges_in(const std::vector<Span>& spans) const {
  std::vector<Span> found;
  std::ranges::copy_if(merging_, std::back_inserter(found),
                       [&](const Span& span) { return overlaps_any(spans, span); });
  return united(std::move(found));
}

// No new merge may get in the way of a commit that waits for its verdict.
Claims::Ticket Claims::obstacle_of_merge(SessionId session, const Command& command,
                                         const std::vector<Span>& spans) const {
  const auto* commit = std::get_if<Commit>(&command);
  if (!std::holds_alternative<Merge>(command) && (commit == nullptr || commit->parts == 0)) return {};
  for (const Ticket other : committing_) {
    if (is_holder(session) && other >= claims_.at(session)) break;
    const std::vector<Span>& footprint = entries_.at(other).footprint;
    if (std::ranges::any_of(spans, [&](const Span& span) { return overlaps_any(footprint, span); }))
      return other;
  }
  return {};
}

void Claims::on_lock_queued(Instant now, SessionId session, RequestNumber lock) {
  if (!is_holder(session) || claims_.at(session) <= last_without_pause_) return end(session);
  const Ticket ticket = claims_.at(session);
  Entry& entry = entries_.at(ticket);
  for (const Span& span : entry.reads) held_.erase(span, ticket);
  entry.stage = Stage::paused;
  entry.lock = lock;
  set_deadline(ticket, entry, std::min(entry.end_of_turn, now + kLongestPause));
  wake_behind(entry);
  // The lock's holder may be waiting in the line for another.
  if (paused_++ > 0) return;
  for (const Ticket each : tickets()) {
    if (const Entry& other = entries_.at(each); other.stage == Stage::call) hurry(other.session);
  }
}

void Claims::on_reply(const wire::Reply& reply) {
  const auto found = claims_.find(reply.session);
  if (found == claims_.end() || reply.result.status == Status::retry) return;
  Entry& entry = entries_.at(found->second);
  if (entry.commit && reply.number >= entry.commit) return remove(found->second);
  if (entry.stage != Stage::paused || entry.lock != reply.number) return;
  --paused_;
  hold(found->second, entry);
}

void Claims::on_foreseen(SessionId session, std::vector<Update> updates) {
  if (is_holder(session) && overlaps_.on_foreseen(session, std::move(updates)))
    wake_behind(entries_.at(claims_.at(session)));
}

void Claims::on_read(Instant now, SessionId session) {
  if (!is_holder(session)) return;
  const Ticket ticket = claims_.at(session);
  Entry& entry = entries_.at(ticket);
  entry.end_of_turn = std::max(entry.end_of_turn, std::min(entry.longest_turn_ends, now + entry.hold));
  set_deadline(ticket, entry, entry.end_of_turn);
}

void Claims::keep_turn(Instant now, SessionId session, Duration hold) {
  if (!is_holder(session)) return;
  const Ticket ticket = claims_.at(session);
  Entry& entry = entries_.at(ticket);
  const Instant wanted = now + std::clamp<Duration>(hold, 0s, kLongestClaim);
  entry.end_of_turn =
      std::max(entry.end_of_turn, std::min(wanted, entry.turn_began + wire::KeepTurn::kLongestTurn));
  set_deadline(ticket, entry, entry.end_of_turn);
  if (now + wire::KeepTurn::kEvery >= entry.longest_turn_ends) on_long_turn(entry);
}

// Each lock call behind it looks at its timeout again. A run must await its locks for theirs to begin.
void Claims::on_long_turn(Entry& entry) {
  long_turns_.insert(claims_.at(entry.session));
  wake_behind(entry);
  std::set<Ticket> runs;
  const auto look = [&](const Span& /*span*/, Ticket other) {
    const Entry& its = entries_.at(other);
    if (its.stage == Stage::waiting && !claim_in(its.turn.reads).locks.empty()) runs.insert(other);
  };
  writes_.for_overlapping(entry.reads, look);
  reads_.for_overlapping(entry.writes, look);
  for (const Ticket run : runs) {
    std::vector<Key> names;
    for (const ClaimedLock& lock : claim_in(entries_.at(run).turn.reads).locks) names.push_back(lock.name);
    turn_away(entries_.at(run).session, std::move(names), answers_);
  }
}

void Claims::hold(Ticket ticket, Entry& entry) {
  entry.stage = Stage::holding;
  for (const Span& span : entry.reads) held_.insert(span, ticket);
  set_deadline(ticket, entry, entry.end_of_turn);
}

void Claims::on_detached(AttachmentId attachment) {
  std::vector<Ticket> gone;
  for (const auto& [ticket, entry] : entries_) {
    if (entry.turn.attachment == attachment) gone.push_back(ticket);
  }
  std::ranges::sort(gone);
  for (const Ticket ticket : gone) remove(ticket);
  std::erase_if(answers_, [&](const Turn& turn) { return turn.attachment == attachment; });
}

std::vector<Claims::Ticket> Claims::tickets() const {
  std::vector<Ticket> all;
  all.reserve(entries_.size());
  for (const auto& [ticket, entry] : entries_) all.push_back(ticket);
  std::ranges::sort(all);
  return all;
}

bool Claims::is_holder(SessionId session) const {
  const auto found = claims_.find(session);
  return found != claims_.end() && entries_.at(found->second).stage == Stage::holding;
}

std::optional<Key> Claims::lock_behind_long_turn(SessionId session, const Command& command,
                                                 const std::vector<Span>& writes) const {
  const auto* commit = std::get_if<Commit>(&command);
  if (long_turns_.empty() || commit == nullptr || !commit->is_of_run || is_holder(session))
    return std::nullopt;
  std::optional<Key> first;
  std::vector<Span> spans = writes;
  for_each_part<Lock>(command, [&](const Lock& lock) {
    if (!first && !lock.names.empty()) first = lock.names.front();
    std::ranges::transform(lock.names, std::back_inserter(spans), span_of_lock);
  });
  for (const Ticket turn : long_turns_) {
    const auto is_held = [&](const Span& span) { return overlaps_any(entries_.at(turn).reads, span); };
    if (std::ranges::any_of(spans, is_held)) return first;
  }
  return std::nullopt;
}

bool Claims::holds_back(Instant now, SessionId session, const Command& command,
                        const std::vector<Span>& writes) {
  if (empty() || planted(Bug::write_past_claim) || lock_behind_long_turn(session, command, writes))
    return false;
  std::vector<Span> with_locks;
  for_each_part<Lock>(command, [&](const Lock& lock) {
    if (!planted(Bug::lock_past_claim))
      std::ranges::transform(lock.names, std::back_inserter(with_locks), span_of_lock);
  });
  if (!with_locks.empty()) {
    with_locks.insert(with_locks.end(), writes.begin(), writes.end());
    with_locks = united(std::move(with_locks));
  }
  const std::vector<Span>& spans = with_locks.empty() ? writes : with_locks;

  const auto held = held_requests_.find(session);
  const bool is_new = held == held_requests_.end();
  const Ticket ticket = is_new ? last_ticket_ + 1 : held->second;
  const auto* lock = std::get_if<Lock>(&command);
  const std::chrono::milliseconds timeout = lock != nullptr ? lock->timeout.value_or(kAsGoodAsEver) : 0ms;
  const bool may_queue = paused_ == 0 && !is_holder(session) && held_requests_.size() < kMostCallsInLine;
  Stage stage = timeout > 0ms && may_queue ? Stage::call : Stage::write;
  if (!is_new) stage = entries_.at(ticket).stage;
  const std::vector<SessionId>& ahead = overlaps_.still_ahead_of(session);
  const bool is_early = !ahead.empty() && std::holds_alternative<Commit>(command);
  const bool has_timed_out =
      lock != nullptr && (is_new ? timeout == 0ms : now >= entries_.at(ticket).end_of_turn);
  Ticket obstacle =
      is_early ? claims_.at(ahead.back()) : obstacle_of_request(ticket, session, stage, spans, has_timed_out);
  if (!obstacle) obstacle = obstacle_of_merge(session, command, writes);
  if (!obstacle) return false;
  entries_.at(obstacle).behind.push_back(ticket);
  if (is_new) {
    ++counters_.writes_behind_claims;
    held_requests_[session] = ++last_ticket_;
    // Its own claim keeps an early commit's place.
    add(ticket, {.session = session,
                 .stage = stage,
                 .writes = is_early ? std::vector<Span>() : coarsened(spans, kMostOfOneWrite),
                 .end_of_turn = timeout < kAsGoodAsEver ? now + timeout : kNever});
  }
  if (Entry& entry = entries_.at(ticket); stage == Stage::call)
    set_deadline(ticket, entry, std::min(entry.end_of_turn, now + kNextLookOfCall));
  return true;
}

// A holder passes those that came after it, so that no two wait for each other.
Claims::Ticket Claims::obstacle_of_request(Ticket ticket, SessionId session, Stage stage,
                                           const std::vector<Span>& spans, bool has_timed_out) const {
  const Ticket own = is_holder(session) ? claims_.at(session) : last_ticket_ + 1;
  Ticket latest;
  bool is_in_use = false;
  (stage == Stage::call ? reads_ : held_).for_overlapping(spans, [&](const Span& /*span*/, Ticket other) {
    if (other >= own || (other <= latest && is_in_use)) return;
    if (has_timed_out && long_turns_.contains(other)) return;
    const Stage its = entries_.at(other).stage;
    if (its == Stage::paused || !is_in_way_of(other, ticket, session, spans)) return;
    latest = std::max(latest, other);
    is_in_use =
        is_in_use || its == Stage::holding || awaiting_locks_.contains(other) || unsettled_.contains(other);
  });
  // Claims that queue for something else must not keep a free lock idle.
  return !latest || is_in_use ? latest : last_call_before(ticket, spans);
}

Claims::Ticket Claims::last_call_before(Ticket ticket, const std::vector<Span>& spans) const {
  Ticket latest;
  writes_.for_overlapping(spans, [&](const Span& /*span*/, Ticket other) {
    if (other > latest && other < ticket && entries_.at(other).stage == Stage::call) latest = other;
  });
  return latest;
}

void Claims::on_request_gone(SessionId session) {
  if (const auto found = held_requests_.find(session); found != held_requests_.end()) remove(found->second);
}

void Claims::hurry(SessionId session) {
  const auto held = held_requests_.find(session);
  if (held == held_requests_.end()) return;
  Entry& entry = entries_.at(held->second);
  if (std::exchange(entry.stage, Stage::write) == Stage::write) return;
  set_deadline(held->second, entry, kNever);
  woken_.push_back(session);
}

bool Claims::will_wake(SessionId session) const {
  const auto held = held_requests_.find(session);
  return held != held_requests_.end() &&
         (std::ranges::count(woken_, session) > 0 || std::ranges::any_of(entries_, [&](const auto& each) {
            return std::ranges::count(each.second.behind, held->second) > 0;
          }));
}

// For one that overlaps those spans.
bool Claims::is_in_way_of(Ticket other, Ticket ticket, SessionId session,
                          const std::vector<Span>& spans) const {
  const Entry& entry = entries_.at(other);
  if (entry.stage != Stage::waiting && entry.stage != Stage::call) return entry.stage != Stage::absent;
  if (other > ticket) return false;
  // A holder that asks for that very name has freed it.
  if (awaited_holders_.contains(session))
    return entry.awaited_holder == session && !claims_.contains(session) &&
           std::ranges::find_first_of(entry.awaited, spans) != entry.awaited.end();
  return entry.awaited.empty() || entry.holds_line ||
         std::ranges::any_of(entry.awaited, [&](const Span& name) { return overlaps_any(spans, name); });
}

// The latest, so that each in a line waits for the one just ahead.
Claims::Ticket Claims::obstacle_of(Ticket ticket, const Entry& entry, std::set<Ticket>& overlapped) const {
  Ticket latest;
  std::set<Ticket> passed;
  const auto consider = [&](const Span& /*span*/, Ticket other) {
    if (other <= latest || other == ticket || overlapped.contains(other) ||
        !is_in_way_of(other, ticket, entry.session, entry.reads))
      return;
    const Entry& earlier = entries_.at(other);
    if (entry.starts_early && other < ticket && earlier.stage == Stage::holding &&
        overlaps_.may_overlap(earlier.session, entry.reads)) {
      overlapped.insert(other);
    } else if (passed.size() <= kMostPassed && is_far_from_turn(earlier)) {
      passed.insert(other);
    } else {
      latest = other;
    }
  };
  writes_.for_overlapping(entry.reads, consider);
  reads_.for_overlapping(entry.writes, consider);
  if (passed.size() > kMostPassed) latest = std::max(latest, *passed.rbegin());
  return latest || overlapped.size() <= Overlaps::kMostAhead ? latest : *overlapped.begin();
}

// Such a claim may be passed, or one long line would hold up every file that any claim in it names.
bool Claims::is_far_from_turn(const Entry& entry) const {
  const auto obstacle = entries_.find(entry.obstacle);
  return entry.stage == Stage::waiting && obstacle != entries_.end() &&
         obstacle->second.stage == Stage::waiting;
}

bool Claims::has_its_locks(Instant now, Ticket ticket, Entry& entry) {
  LockProbes::Finding finding = probes_.look(now, entry.session, !lobbies_.empty());
  await_holder(entry, finding.holder);
  if (finding.is_ready) {
    entry.turn.taken = std::move(finding.names);
    return true;
  }
  std::vector<Span> awaited;
  std::ranges::transform(finding.names, std::back_inserter(awaited), span_of_lock);
  if (std::exchange(entry.awaited, awaited) != awaited) wake_behind(entry);
  awaiting_locks_.insert(ticket);
  set_deadline(ticket, entry, finding.ready_by);
  return false;
}

// That session may need a turn, or another lock, before it can unlock.
void Claims::await_holder(Entry& entry, SessionId holder) {
  const SessionId before = std::exchange(entry.awaited_holder, holder);
  if (before == holder) return;
  if (before && --awaited_holders_.at(before) == 0) awaited_holders_.erase(before);
  if (!holder || awaited_holders_[holder]++ > 0) return;
  if (const auto claim = claims_.find(holder); claim != claims_.end())
    join_line(claim->second, entries_.at(claim->second));
  hurry(holder);
}

// Later claims that only read would pass this one, and could keep some write in its way for ever. So it
// counts as writing what those writes do, and such claims wait for it.
void Claims::adopt_held_writes(Ticket ticket, Entry& entry) {
  std::set<Ticket> held;
  writes_.for_overlapping(entry.reads, [&](const Span& /*span*/, Ticket other) {
    if (entries_.at(other).stage == Stage::write) held.insert(other);
  });
  std::vector<Span> more;
  for (const Ticket write : held) {
    std::ranges::copy_if(entries_.at(write).writes, std::back_inserter(more),
                         [&](const Span& span) { return !is_within_one(entry.writes, span); });
  }
  if (more.empty()) return;
  for (const Span& span : entry.writes) writes_.erase(span, ticket);
  std::ranges::move(entry.writes, std::back_inserter(more));
  entry.writes = coarsened(united(std::move(more)), kMostOfOneWrite);
  for (const Span& span : entry.writes) writes_.insert(span, ticket);
}

std::vector<Claims::Turn> Claims::grant(Instant now) {
  if (lobbies_are_due_) admit_from_lobbies();
  std::vector<Turn> turns = std::exchange(answers_, {});
  for (const Ticket ticket : std::exchange(unsettled_, {})) {
    Entry& entry = entries_.at(ticket);
    if (entry.stage != Stage::waiting || entry.door) continue;
    std::set<Ticket> overlapped;
    entry.obstacle = obstacle_of(ticket, entry, overlapped);
    if (const Ticket obstacle = entry.obstacle) {
      entries_.at(obstacle).behind.push_back(ticket);
      if (entries_.at(obstacle).stage == Stage::write) adopt_held_writes(ticket, entry);
      continue;
    }
    if (has_its_locks(now, ticket, entry)) turns.push_back(begin_turn(now, ticket, entry, overlapped));
  }
  for (size_t each = turns.size(); each-- > 0;) {
    for (auto& [other, name] : probes_.as_hopeless_as(now, turns[each].reads.session.id, !lobbies_.empty()))
      turn_away(other, {std::move(name)}, turns);
  }
  return turns;
}

// A run would spend its turn only on learning that it must await that lock, whose timeout has yet to begin.
// So it is told at once, and holds nobody back.
void Claims::turn_away(SessionId session, std::vector<Key> taken, std::vector<Turn>& answers) {
  const Ticket ticket = claims_.at(session);
  Entry& entry = entries_.at(ticket);
  if (entry.stage != Stage::waiting || !claim_in(entry.turn.reads).is_of_run) return;
  answers.push_back({entry.turn.attachment, std::move(entry.turn.reads), std::move(taken)});
  remove(ticket);
}

Claims::Turn Claims::begin_turn(Instant now, Ticket ticket, Entry& entry,
                                const std::set<Ticket>& overlapped) {
  ++counters_.claims;
  entry.turn_began = now;
  entry.latest_end = std::min(entry.latest_end, now + kLongestPlace);
  entry.hold = claim_in(entry.turn.reads).hold;
  entry.longest_turn_ends = std::min(entry.latest_end, now + kLongestClaim);
  entry.end_of_turn = std::min(entry.latest_end, now + entry.hold);
  std::vector<SessionId> ahead;
  for (const Ticket earlier : overlapped) {
    ahead.push_back(entries_.at(earlier).session);
    entry.end_of_turn = std::max(entry.end_of_turn, entries_.at(earlier).end_of_turn);
  }
  hold(ticket, entry);
  Turn turn = std::move(entry.turn);
  turn.is_early = !ahead.empty();
  turn.foreseen = overlaps_.begin(entry.session, std::move(entry.firm), ahead);
  turn.place = ticket.value;
  // Else the next turn would wait until a reading thread had been through this one.
  const Claim& claim = claim_in(turn.reads);
  if (auto own =
          turn.is_early && claim.is_of_run ? Overlaps::foresee(claim.forecasts, turn.foreseen) : std::nullopt)
    on_foreseen(entry.session, *std::move(own));
  return turn;
}

void Claims::expire(Instant now) {
  bool has_lost_holder = false;
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const Ticket ticket = deadlines_.begin()->second;
    Entry& entry = entries_.at(ticket);
    const Stage stage = entry.stage;
    if (stage == Stage::call || stage == Stage::waiting) {
      set_deadline(ticket, entry, kNever);
      if (stage == Stage::waiting) {
        unsettled_.insert(ticket);
      } else {
        now >= entry.end_of_turn ? hurry(entry.session) : woken_.push_back(entry.session);
      }
      continue;
    }
    // The lock's holder may be in the line, and each claim ahead of it would wait as long.
    if (stage == Stage::paused) last_without_pause_ = last_ticket_;
    if (stage == Stage::holding) {
      ++counters_.claims_expired;
      has_lost_holder = true;
    }
    if (std::vector<Span> merging = merges_in(entry.footprint); entry.must_not_lose && !merging.empty())
      behind_merges_[entry.session] = {std::move(merging), now + kLongestWaitForMerges};
    remove(ticket);
  }
  if (has_lost_holder) call_the_roll(now);
}

// Whatever stopped that holder may have stopped others, and each of those would waste a whole turn.
void Claims::call_the_roll(Instant now) {
  const bool includes_lobbies = now >= next_roll_of_lobbies_;
  if (includes_lobbies) next_roll_of_lobbies_ = now + kBetweenRollsOfLobbies;
  for (const Ticket ticket : tickets()) {
    Entry& entry = entries_.at(ticket);
    if (entry.stage != Stage::waiting || (entry.door && !includes_lobbies)) continue;
    step_out(ticket, entry);
    entry.stage = Stage::absent;
    wake_behind(entry);
    set_deadline(ticket, entry, now + kLongestAbsence);
    answer(entry.turn, Status::retry);
  }
}

Instant Claims::next_due(Instant now) const {
  if (!woken_.empty() || !answers_.empty() || !unsettled_.empty() || lobbies_are_due_) return now;
  return deadlines_.empty() ? kNever : deadlines_.begin()->first;
}

void Claims::answer(const Turn& turn, Status status) {
  wire::Answers answers{turn.reads.route, turn.reads.session.id, turn.reads.tag, status};
  if (status == Status::ok) answers.results.emplace_back();
  attachments_.send(turn.attachment, answers);
}

}  // namespace larch::server
