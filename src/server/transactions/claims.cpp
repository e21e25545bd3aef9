// Claims wait in order of arrival. A write waits only for a turn that has begun. A lock call also waits
// behind earlier claims while turns use its names, but never fails for that. A session whose lock a claim
// awaits passes all that wait. A turn begins once its locks are free, or their holders have taken too long,
// and ends when its session writes or commits, loses its agent, or runs out of time.
#include "server/transactions/claims.h"

#include <algorithm>
#include <iterator>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

// The lock's holder may be waiting for a turn, and the leader can't tell. With a frozen claimant's turn
// after it, this must stay under 2 s.
constexpr Duration kLongestPause = 300ms;
constexpr size_t kMostPassed = 4;
constexpr Duration kLongestPlace = 2 * kLongestClaim;
constexpr Duration kLongestWaitForMerges = 10s;  // New ones may keep coming.

const Claim& claim_in(const wire::Reads& reads) { return std::get<Claim>(reads.reads.front()); }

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
  if (keeps_place && !is_in_turn) on_answer_to_roll(last_poll_);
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
  probes_.begin(last_poll_, session, claim);
  Entry entry{session, Stage::waiting,       with_walks_joined(claim.reads), claim.writes,
              {},      weight_of(turn.reads)};
  entry.must_not_lose = claim.hold == kLongestClaim && !claim.is_of_run;
  for (const Forecast& forecast : claim.forecasts) {
    const Span& node = entry.forecast.emplace_back(Span::node(forecast.key));
    entry.reads.push_back(node);
    entry.soft.push_back(node);
    busy_.on_claimed(last_poll_, forecast.key.bytes, overlaps_.is_named(node));
    on_forecast_(node, true);
    overlaps_.on_named(node, true);
  }
  for (const ClaimedLock& lock : claim.locks) {
    entry.reads.push_back(span_of_lock(lock.name));
    if (!lock.is_shared) (lock.is_brief ? entry.soft : entry.writes).push_back(entry.reads.back());
    if (ticket != place || claim.starts_early || !lock.is_brief || lock.name.depth() == 0) continue;
    entry.holds_line |= std::ranges::any_of(claim.forecasts, [&](const Forecast& header) {
      return header.key != lock.name && header.key.parent_bytes() == lock.name.parent_bytes();
    });
    // Else those who await the next record's lock would take each later one just ahead of this claim too.
    entry.reads.back().end = span_of_lock(lock.name.parent()).end;
  }
  entry.flows = claim.is_of_run && claim.starts_early;
  if (!entry.flows) std::ranges::move(std::exchange(entry.soft, {}), std::back_inserter(entry.writes));
  entry.soft = united(std::move(entry.soft));
  entry.reads = united(std::move(entry.reads));
  entry.writes = united(std::move(entry.writes));
  entry.turn = std::move(turn);
  entry.latest_end = latest_end;
  std::optional<Door> door;
  if (!is_in_turn && !awaited_holders_.contains(session)) door = door_for(ticket, entry);
  add(ticket, std::move(entry), std::move(door));
}

// Those who write those reads, or read those writes.
template <class Visit>
void Claims::for_rivals(const std::vector<Span>& reads, const std::vector<Span>& writes,
                        const Visit& visit) const {
  writes_.for_overlapping(reads, visit);
  reads_.for_overlapping(writes, visit);
  flowing_.for_overlapping(writes, visit);
  for (const Span& read : reads) {
    flowing_.for_overlapping(read, [&](const Span& span, Ticket other) {
      if (overlaps_any(entries_.at(other).soft, read)) visit(span, other);
    });
  }
}

void Claims::grow(Ticket ticket, Turn turn) {
  Entry& entry = entries_.at(ticket);
  const Claim& more = claim_in(turn.reads);
  const auto look = [&](const Span& /*span*/, Ticket other) {
    const Stage its = entries_.at(other).stage;
    turn.is_early |= other != ticket && (its == Stage::holding || its == Stage::paused);
  };
  for_rivals(more.reads, more.writes, look);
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
  LARCH_CHECK(entries_.emplace(ticket, std::move(entry)).second);
}

void Claims::wait_at(std::optional<Door> door, Ticket ticket, Entry& entry) {
  if (!door) return join_line(ticket, entry);
  LARCH_CHECK(entry.stage == Stage::waiting);
  step_out(ticket, entry);
  lobbies_[*door].insert(ticket);
  lobbies_are_due_ = true;
  if (entry.queued_at.empty()) entry.queued_at = door->first;
  entry.door = std::move(door);
}

void Claims::join_line(Ticket ticket, Entry& entry) {
  if (entry.is_claim()) unsettled_.insert(ticket);
  if (entry.is_in_line || entry.stage == Stage::absent) return;
  step_out(ticket, entry);
  entry.is_in_line = true;
  for (const Span& span : entry.reads) (entry.flows ? flowing_ : reads_).insert(span, ticket);
  for (const Span& span : entry.writes) writes_.insert(span, ticket);
  if (entry.stage != Stage::waiting) return;
  for (const Span& node : entry.forecast) overlaps_.on_waiting(node, true);
}

void Claims::step_out(Ticket ticket, Entry& entry) {
  lobbies_are_due_ = lobbies_are_due_ || entry.door || (entry.is_in_line && !lobbies_.empty());
  if (const auto door = std::exchange(entry.door, {})) lobbies_.at(*door).erase(ticket);
  if (!std::exchange(entry.is_in_line, false)) return;
  for (const Span& span : entry.reads) {
    (entry.flows ? flowing_ : reads_).erase(span, ticket);
    if (entry.stage == Stage::holding) held_.erase(span, ticket);
  }
  for (const Span& span : entry.writes) writes_.erase(span, ticket);
  if (entry.stage != Stage::waiting) return;
  for (const Span& node : entry.forecast) overlaps_.on_waiting(node, false);
}

void Claims::remove(Ticket ticket) {
  Entry& entry = entries_.at(ticket);
  step_out(ticket, entry);
  LARCH_CHECK(bytes_ >= entry.bytes && (entry.stage != Stage::paused || paused_ > 0));
  bytes_ -= entry.bytes;
  set_deadline(ticket, entry, kNever);
  unsettled_.erase(ticket);
  awaiting_locks_.erase(ticket);
  committing_.erase(ticket);
  long_turns_.erase(ticket);
  await_holder(entry, {});
  wake_behind(entry);
  if (entry.stage == Stage::paused) --paused_;
  std::vector<SessionId> doomed;
  if (entry.is_claim()) {
    probes_.end(entry.session);
    doomed = overlaps_.end(entry.session);
  }
  for (const Span& node : entry.forecast) {
    on_forecast_(node, false);
    overlaps_.on_named(node, false);
  }
  LARCH_CHECK((entry.is_claim() ? claims_ : held_requests_).erase(entry.session) == 1);
  entries_.erase(ticket);
  LARCH_CHECK(!entries_.empty() ||
              (bytes_ == 0 && deadlines_.empty() && awaited_holders_.empty() && flowing_.empty()));
  remove_doomed(doomed);
}

// New turns then start at once, on the true values.
void Claims::remove_doomed(const std::vector<SessionId>& sessions) {
  for (const SessionId session : sessions) {
    LARCH_CHECK(entries_.at(claims_.at(session)).flows);
    if (held_requests_.contains(session)) woken_.push_back(session);
    remove(claims_.at(session));
  }
}

void Claims::on_failed(const std::vector<Span>& writes) { remove_doomed(overlaps_.on_failed(writes)); }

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
  overlaps_.forget(session);
  slack_.on_heard(last_poll_, session);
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
  slack_.on_commit();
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

void Claims::on_answered(SessionId session, const std::optional<std::vector<Update>>& foreseen) {
  if (!is_holder(session)) return;
  Entry& entry = entries_.at(claims_.at(session));
  if (!entry.flows || std::exchange(entry.is_answered, true)) return;
  if (foreseen) overlaps_.on_foreseen(session, *foreseen);
  if (entry.skipped_at != kNever) entry.skipped_at = std::max(entry.skipped_at, last_poll_ + entry.expected);
  on_read(last_poll_, session);
  wake_behind(entry);
  lobbies_are_due_ = lobbies_are_due_ || !lobbies_.empty();
}

// A finished turn waits for it, and so for all that it rests on. To skip one costs those about a turn more.
void Claims::press(Instant now, Ticket ticket) {
  for (std::vector<Ticket> pressed{ticket}; !pressed.empty();) {
    const Ticket next = pressed.back();
    pressed.pop_back();
    Entry& entry = entries_.at(next);
    if (entry.stage != Stage::holding || !entry.flows || std::exchange(entry.is_pressed, true)) continue;
    for (const SessionId earlier : overlaps_.still_ahead_of(entry.session))
      pressed.push_back(claims_.at(earlier));
    if (entry.expected == 0s || planted(Bug::await_slow_turn)) continue;
    entry.skipped_at = now + entry.expected + slack_.get();
    set_deadline(next, entry, std::min(entry.end_of_turn, entry.skipped_at));
  }
}

void Claims::on_read(Instant now, SessionId session) {
  if (!is_holder(session)) return;
  const Ticket ticket = claims_.at(session);
  Entry& entry = entries_.at(ticket);
  entry.end_of_turn = std::max(entry.end_of_turn, std::min(entry.longest_turn_ends, now + entry.hold));
  set_deadline(ticket, entry, std::min(entry.end_of_turn, entry.skipped_at));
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
  for_rivals(entry.reads, entry.writes, look);
  for (const Ticket run : runs) {
    std::vector<Key> names;
    for (const ClaimedLock& lock : claim_in(entries_.at(run).turn.reads).locks) names.push_back(lock.name);
    turn_away(entries_.at(run).session, std::move(names), /*is_crowded=*/false, answers_);
  }
}

void Claims::hold(Ticket ticket, Entry& entry) {
  LARCH_CHECK(entry.is_in_line && entry.order != 0);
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
  for (const Ticket ticket : gone) {
    if (entries_.contains(ticket)) remove(ticket);  // An earlier one may have doomed it.
  }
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

// For one that overlaps those spans.
bool Claims::is_in_way_of(Ticket other, Ticket ticket, SessionId session,
                          const std::vector<Span>& spans) const {
  const Entry& entry = entries_.at(other);
  if (entry.stage != Stage::waiting && entry.stage != Stage::call) return entry.stage != Stage::absent;
  if (other > ticket || entry.is_outwaiting) return false;
  if (awaited_holders_.contains(session)) return false;
  return entry.awaited.empty() || entry.holds_line ||
         std::ranges::any_of(entry.awaited, [&](const Span& name) { return overlaps_any(spans, name); });
}

// The latest, so that each in a line waits for the one just ahead.
Claims::Ticket Claims::obstacle_of(Ticket ticket, const Entry& entry) const {
  Ticket latest;
  std::set<Ticket> passed;
  const auto consider = [&](const Span& /*span*/, Ticket other) {
    if (other <= latest || other == ticket || !is_in_way_of(other, ticket, entry.session, entry.reads))
      return;
    if (passed.size() <= kMostPassed && is_far_from_turn(entries_.at(other))) {
      passed.insert(other);
    } else {
      latest = other;
    }
  };
  if (entry.flows) {
    writes_.for_overlapping(entry.reads, consider);
    reads_.for_overlapping(entry.writes, consider);
    reads_.for_overlapping(entry.soft, consider);
    // Only its commit need wait for a turn that reads there.
    flowing_.for_overlapping(entry.writes, [&](const Span& span, Ticket other) {
      if (entries_.at(other).stage == Stage::waiting) consider(span, other);
    });
  } else {
    for_rivals(entry.reads, entry.writes, consider);
  }
  if (passed.size() > kMostPassed) latest = std::max(latest, *passed.rbegin());
  const SessionId unforeseen = entry.flows && !latest ? overlaps_.unforeseen_in(entry.reads) : SessionId{};
  return unforeseen ? claims_.at(unforeseen) : latest;
}

// Such a claim may be passed, or one long line would hold up every file that any claim in it names.
bool Claims::is_far_from_turn(const Entry& entry) const {
  const auto obstacle = entries_.find(entry.obstacle);
  return entry.stage == Stage::waiting && obstacle != entries_.end() &&
         obstacle->second.stage == Stage::waiting;
}

void Claims::await_locks(Ticket ticket, Entry& entry, const LockProbes::Finding& finding) {
  LARCH_CHECK(finding.ready_by > last_poll_);  // Or the leader would spin.
  std::vector<Span> awaited;
  std::ranges::transform(finding.names, std::back_inserter(awaited), span_of_lock);
  const bool was_outwaiting = std::exchange(entry.is_outwaiting, finding.is_outwaiting);
  if (std::exchange(entry.awaited, awaited) != awaited || was_outwaiting != entry.is_outwaiting)
    wake_behind(entry);
  awaiting_locks_.insert(ticket);
  set_deadline(ticket, entry, finding.ready_by);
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
  last_poll_ = now;
  std::vector<Turn> turns = std::exchange(answers_, {});
  for (const Ticket ticket : std::exchange(unsettled_, {})) {
    if (entries_.contains(ticket)) look_at(now, ticket, turns);  // It may have been turned away.
  }
  if (lobbies_are_due_) admit_from_lobbies(now, turns);
  return turns;
}

void Claims::look_at(Instant now, Ticket ticket, std::vector<Turn>& turns) {
  Entry& entry = entries_.at(ticket);
  if (entry.stage != Stage::waiting || entry.door) return;
  entry.obstacle = obstacle_of(ticket, entry);
  if (const Ticket obstacle = entry.obstacle) {
    entries_.at(obstacle).behind.push_back(ticket);
    if (entries_.at(obstacle).stage == Stage::write) adopt_held_writes(ticket, entry);
    return;
  }
  const SessionId session = entry.session;
  LockProbes::Finding finding = probes_.look(now, session);
  await_holder(entry, finding.holder);
  if (!finding.is_ready) {
    await_locks(ticket, entry, finding);
  } else if (entry.flows && !finding.names.empty()) {
    turn_away(session, std::move(finding.names), finding.is_crowded, turns);  // Others would rest on it.
  } else if (std::optional<Door> door = full_chain_of(entry, SIZE_MAX)) {
    wake_behind(entry);
    wait_at(std::move(door), ticket, entry);
  } else {
    entry.turn.taken = std::move(finding.names);
    entry.turn.is_crowded = finding.is_crowded;
    turns.push_back(begin_turn(now, ticket, entry));
  }
  for (auto& [other, names] : finding.hopeless)
    turn_away(other, std::move(names), /*is_crowded=*/true, turns);
}

// A run would spend its turn only on learning that it must await that lock, whose timeout has yet to begin.
// So it is told at once, and holds nobody back.
void Claims::turn_away(SessionId session, std::vector<Key> taken, bool is_crowded,
                       std::vector<Turn>& answers) {
  const Ticket ticket = claims_.at(session);
  Entry& entry = entries_.at(ticket);
  if (entry.stage != Stage::waiting || !claim_in(entry.turn.reads).is_of_run) return;
  answers.push_back({entry.turn.attachment,
                     std::move(entry.turn.reads),
                     std::move(taken),
                     /*is_early=*/false,
                     {},
                     0,
                     is_crowded});
  remove(ticket);
}

Claims::Turn Claims::begin_turn(Instant now, Ticket ticket, Entry& entry) {
  LARCH_CHECK(entry.stage == Stage::waiting && entry.is_in_line && !entry.door);
  ++counters_.claims;
  for (const Span& node : entry.forecast) overlaps_.on_waiting(node, false);
  Turn turn = std::move(entry.turn);
  const Claim& claim = claim_in(turn.reads);
  entry.turn_began = now;
  entry.order = ++last_order_;
  entry.is_outwaiting = false;
  entry.latest_end = std::min(entry.latest_end, now + kLongestPlace);
  entry.hold = claim.hold;
  entry.expected = std::clamp<Duration>(claim.expected, 0s, claim.hold);
  entry.longest_turn_ends = std::min(entry.latest_end, now + kLongestClaim);
  entry.end_of_turn = std::min(entry.latest_end, now + entry.hold);
  hold(ticket, entry);
  Overlaps::Start start = entry.flows ? overlaps_.begin(entry.session, entry.reads, claim.forecasts)
                                      : overlaps_.begin(entry.session, {}, {});
  turn.is_early = !start.ahead.empty();
  turn.foreseen = std::move(start.foreseen);
  turn.place = ticket.value;
  return turn;
}

// A flowing turn isn't charged for its waits here, or a busy leader would waste all that it had done.
bool Claims::is_out_of_time(Instant now, Entry& entry) {
  const bool waits_here = !entry.is_answered || held_requests_.contains(entry.session);
  if (!entry.flows || !waits_here || now >= entry.longest_turn_ends) return true;
  if (entry.skipped_at != kNever) entry.skipped_at = entry.is_answered ? kNever : now + entry.expected;
  on_read(now, entry.session);
  LARCH_CHECK(entry.deadline > now || entry.hold == 0s);
  return entry.deadline <= now;
}

void Claims::expire(Instant now) {
  last_poll_ = now;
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
      if (!is_out_of_time(now, entry)) continue;
      ++counters_.claims_expired;
      has_lost_holder |= now >= entry.end_of_turn;
      // A batch job is often late, but nobody rests on it.
      if (now >= entry.skipped_at && !entry.forecast.empty())
        slack_.on_skipped(now, entry.session, entry.expected);
    }
    if (std::vector<Span> merging = merges_in(entry.footprint); entry.must_not_lose && !merging.empty())
      behind_merges_[entry.session] = {std::move(merging), now + kLongestWaitForMerges};
    remove(ticket);
  }
  if (has_lost_holder) call_the_roll(now);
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
