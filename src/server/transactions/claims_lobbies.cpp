// Where a crowd of claims waits, and how the leader learns which of them are still there.
#include <algorithm>

#include "base/check.h"
#include "server/transactions/claims.h"

namespace larch::server {
namespace {

constexpr Duration kLongestAbsence = 2s;
// Else the crowd's answers could make the next holder late too. With one more turn, it is no more than 2 s.
constexpr Duration kBetweenRollsOfLobbies = 400ms;
// Times as long as the answers took. On a slow leader each roll would else cause the next, for ever.
constexpr int kRestAfterRoll = 8;
constexpr Duration kStraggler = 250ms;  // After the answer before.

}  // namespace

// What a full line of earlier claims have in common, if it overlaps that span. Later ones don't count, or a
// crowd that comes in by another door could keep this one shut for ever.
std::optional<Span> Claims::full_line_in(const Span& span, Use use, Ticket ticket) const {
  Span common;
  size_t waiting = 0;
  line_.for_users(span, use, [&](const Entry& other, const Span& theirs) {
    if (waiting == options_.longest_line || other.ticket >= ticket || other.stage != Stage::waiting) return;
    if (theirs.begin >= common.end) waiting = 0;  // They come in the order of their beginnings.
    if (waiting++ == 0 || theirs.end < common.end) common.end = theirs.end;
    common.begin = theirs.begin;
  });
  return waiting == options_.longest_line ? std::optional(std::move(common)) : std::nullopt;
}

// One that has waited for room at one node passes the others, which might never all have room at once.
std::optional<Claims::Door> Claims::full_chain_of(const Entry& entry, size_t most_waiting) const {
  if (!entry.flows) return std::nullopt;
  for (const Span& node : entry.forecast) {
    if (!entry.queued_at.empty() && entry.queued_at != node.begin) continue;
    if (!overlaps_.has_room(node, most_waiting)) return Door{node.begin, node.end};
    if (Door door{node.begin, node.end}; !entry.door && !entry.is_in_line && lobbies_.contains(door))
      return door;
  }
  return std::nullopt;
}

std::optional<Claims::Door> Claims::door_for(const Entry& entry) const {
  if (std::optional<Door> door = full_chain_of(entry, options_.longest_line)) return door;
  if (claims_.size() <= options_.longest_line) return std::nullopt;
  std::optional<Span> full;
  const auto& [reads, writes, soft] = entry.spans;
  for (auto read = reads.begin(); !full && read != reads.end(); ++read)
    full = full_line_in(*read, kWrite, entry.ticket);
  for (auto write = writes.begin(); !full && write != writes.end(); ++write)
    full = full_line_in(*write, kLoneRead, entry.ticket);
  if (!full) return std::nullopt;
  for (const auto& [door, tickets] : lobbies_) {
    if (door.first < full->end && full->begin < door.second) return door;
  }
  return Door{full->begin, full->end};
}

void Claims::admit_from_lobbies(Instant now, std::vector<Turn>& turns) {
  lobbies_are_due_ = false;  // Any move below may make room in a lobby that has been passed.
  for (const auto& [door, tickets] : lobbies_) {
    while (!tickets.empty()) {
      const Ticket first = *tickets.begin();
      Entry& entry = entries_.at(first);
      LARCH_CHECK(entry.stage == Stage::waiting && entry.door == door && !entry.is_in_line);
      std::optional<Door> next = door_for(entry);
      if (next == door) break;
      wait_at(std::move(next), entry);
      if (unsettled_.erase(first) > 0) look_at(now, first, turns);
      LARCH_CHECK(!tickets.contains(first));  // Or this would never end.
    }
  }
  std::erase_if(lobbies_, [](const auto& lobby) { return lobby.second.empty(); });
}

void Claims::on_answer_to_roll(Instant now) {
  if (now < roll_.heard + kStraggler) roll_.heard = now;
}

// Whatever stopped that holder may have stopped others, and each of those would waste a whole turn.
void Claims::call_the_roll(Instant now) {
  if (now < roll_.heard + (roll_.heard - roll_.called) * kRestAfterRoll) return;
  roll_ = {now, now};
  const bool includes_lobbies = now >= next_roll_of_lobbies_;
  if (includes_lobbies) next_roll_of_lobbies_ = now + kBetweenRollsOfLobbies;
  for (const Ticket ticket : tickets()) {
    Entry& entry = entries_.at(ticket);
    if (entry.stage != Stage::waiting || (entry.door && !includes_lobbies)) continue;
    step_out(entry);
    entry.stage = Stage::absent;
    wake_behind(entry);
    set_deadline(entry, now + kLongestAbsence);
    answer(entry.turn, Status::retry);
  }
}

}  // namespace larch::server
