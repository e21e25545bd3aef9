#include "agent/cache/turns.h"

#include <algorithm>

#include "base/codec.h"
#include "base/planted.h"
#include "fill/packing.h"
#include "wire/turns.h"

namespace larch::agent {
namespace {

constexpr size_t kMostBringingNames = 4096;
constexpr Duration kLongestTurn = 5s;  // Beside that, a round trip saved is nothing.
constexpr Duration kTurnSweepPeriod = 1s;

}  // namespace

std::vector<wire::TurnReport> Turns::on_request(const wire::Request& request) {
  const SessionId session = request.session.id;
  std::vector<wire::TurnReport> reports;
  if (const Key* name = wire::name_of_turn(request.command)) {
    if (bringing_names_.contains(name->bytes)) expectant_.insert(session);
    if (find(session, request.number) != nullptr) return reports;
    turns_[session].push_back({request.number, *name, request.route});
    size_t too_many = std::max(turns_[session].size(), wire::kMaxNestedTurns) - wire::kMaxNestedTurns;
    end_turns(session, [&](Turn& /*oldest first*/) { return std::exchange(too_many, 0) > 0; });
  } else {
    end_turns(session, [&](Turn& turn) {
      if (turn.lock > request.number || !wire::ends_turn(request.command, turn.name.bytes)) return false;
      if (turn.is_reported) reports.push_back({session, turn.lock, std::move(turn.reads)});
      return true;
    });
  }
  return reports;
}

void Turns::on_reply(const wire::Reply& reply) {
  end_turns(reply.session, [&](Turn& turn) {
    if (reply.result.status == Status::expired) return true;
    if (turn.lock != reply.number) return false;
    expectant_.erase(reply.session);
    return !reply.result.ok() || !turn.is_reported;
  });
}

void Turns::on_read(SessionId session, const Read& read) {
  const auto found = turns_.find(session);
  if (found == turns_.end()) return;
  std::vector<Read>& reads = found->second.back().reads;
  if (reads.size() == wire::kMaxReadsInTurn || codec::size_of(read) > 4 * kMaxKeyBytes) return;
  const std::string bytes = codec::encode(read);
  if (std::ranges::none_of(reads, [&](const Read& earlier) { return codec::encode(earlier) == bytes; }))
    reads.push_back(read);
}

void Turns::on_bringing(const wire::Bringing& bringing) {
  if (Turn* turn = find(bringing.session, bringing.lock)) turn->is_reported = turn->awaits_ranges = true;
}

bool Turns::keep_grant(wire::Reply& reply) {
  Turn* turn = find(reply.session, reply.number);
  // Each copy of a lock call gets a reply, and any of them may be the one that the client still awaits.
  if (turn == nullptr || !turn->awaits_ranges || !reply.result.ok() || turn->grant) return false;
  turn->grant = std::move(reply);
  return true;
}

std::optional<wire::Reply> Turns::on_brought(const wire::Brought& brought) {
  Turn* turn = find(brought.session, brought.lock);
  if (turn == nullptr) {
    for (const wire::Fill& fill : brought.fills) holdings_.release(fill.id);
    return std::nullopt;
  }
  if (bringing_names_.size() == kMostBringingNames) bringing_names_.clear();
  if (!brought.fills.empty()) bringing_names_.insert(turn->name.bytes);
  for (const wire::Fill& fill : brought.fills) hold(fill, *turn);
  turn->is_reported = true;
  turn->awaits_ranges = false;
  return std::exchange(turn->grant, {});
}

void Turns::on_client_gone(wire::Route route) {
  for (auto next = turns_.begin(); next != turns_.end();)
    end_turns((next++)->first, [&](Turn& turn) { return turn.route == route; });
}

void Turns::end_long_turns(Instant now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kTurnSweepPeriod;
  for (auto next = turns_.begin(); next != turns_.end();) {
    end_turns((next++)->first, [&](Turn& turn) {
      if (turn.is_reported) turn.swept_at = std::min(turn.swept_at, now);
      return turn.swept_at < now - kLongestTurn;
    });
  }
}

void Turns::on_detached() {
  turns_.clear();
  expectant_.clear();
}

Turns::Turn* Turns::find(SessionId session, RequestNumber lock) {
  const auto found = turns_.find(session);
  if (found == turns_.end()) return nullptr;
  const auto turn = std::ranges::find(found->second, lock, &Turn::lock);
  return turn == found->second.end() ? nullptr : &*turn;
}

void Turns::hold(const wire::Fill& fill, Turn& turn) {
  // Ranges that last are worth more, if they have all of it.
  std::string_view held_until = fill.span.begin;
  holdings_.ranges().for_overlapping(fill.span, [&](Holdings::Iterator at) {
    if (at->second.id && !at->second.borrowed && at->first <= held_until)
      held_until = at->second.range->span().end;
  });
  std::optional<Nodes> nodes = held_until >= fill.span.end ? std::nullopt : fill::unpack(fill.packed);
  auto range = nodes ? cache::Range::make(fill.span, std::move(*nodes)) : nullptr;
  if (!range) return holdings_.release(fill.id);
  ++counters_.ranges_brought;
  holdings_.add(std::move(range), {.id = fill.id, .borrowed = true});
  turn.ranges.push_back(fill.id);
}

void Turns::end_turns(SessionId session, absl::FunctionRef<bool(Turn&)> ends) {
  const auto found = turns_.find(session);
  if (found == turns_.end()) return;
  std::vector<Turn>& turns = found->second;
  for (auto turn = turns.begin(); turn != turns.end();) {
    if (turn->grant || !ends(*turn)) {
      ++turn;
      continue;
    }
    for (const wire::RangeId id : turn->ranges) {
      const auto range = holdings_.find(id);
      if (range == holdings_.ranges().end()) continue;
      planted(Bug::keep_returned_range) ? holdings_.release(id) : holdings_.release(range);
    }
    turn = turns.erase(turn);
  }
  if (!turns.empty()) return;
  turns_.erase(found);
  expectant_.erase(session);
}

}  // namespace larch::agent
