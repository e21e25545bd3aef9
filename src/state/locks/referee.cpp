#include "state/locks/referee.h"

#include <algorithm>

#include "state/locks/rings.h"

namespace larch::state {
namespace {

// Most waits have ended by then, and cost no search.
constexpr ClusterTime kWaitBeforeSearch = 10ms;
constexpr ClusterTime kTimeToLogRulings = 30ms;
// The pause that each step earns, so that looking takes about a tenth of the time at most.
constexpr ClusterTime kPausePerStep = 1us;

constexpr ClusterTime kRound = 50ms;
constexpr ClusterTime kPatience = 1s;
constexpr ClusterTime kFirstInsisting = 250ms;
constexpr int kMarginOverHolds = 4;
constexpr int kMostDoublings = 20;
constexpr size_t kMostInsisting = 8;  // Every call is compared with each.

ClusterTime pause_after(size_t steps) { return static_cast<int64_t>(steps) * kPausePerStep; }

// Whether only those that have passed it are in its way. While an older lock is, insisting would stop others
// for nothing. So it would while one is that has outlasted the last try.
bool is_being_passed(const Waits& waits, const Wait& wait) {
  const Asker asker = Asker::of(wait);
  const Place place{&wait.node()};
  const bool has_moved = wait.ticket != wait.id.arrival;
  if (waits.is_stopped(wait)) return false;
  if (!has_moved && Waits::has_wait_ahead(asker, place) && Waits::takes_turns(asker, place)) return false;
  return std::ranges::none_of(wait.wanted, [&](const Spot& spot) {
    const ClusterTime old = std::max(wait.since, spot.node->queue->last_relented);
    return Place{spot.node}.any_against(wait.mode, [&](LockNode& at, Kind kind) {
      const Stake* oldest = at.first_live(kind, wait.holder);
      // Nobody gets past an exclusive lock on the whole name.
      return oldest != nullptr && (oldest->since <= old || (kind == exclusive_here && !wait.is_list()));
    });
  });
}

ClusterTime age_of_oldest_obstacle(const Wait& wait, ClusterTime now) {
  ClusterTime oldest = now;
  for (const Spot& spot : wait.wanted) {
    Place{spot.node}.any_against(wait.mode, [&](LockNode& at, Kind kind) {
      if (const Stake* stake = at.first_live(kind, wait.holder)) oldest = std::min(oldest, stake->since);
      return false;
    });
  }
  return now - oldest;
}

}  // namespace

std::vector<Ruling> Referee::look(Waits& waits, ClusterTime now) {
  std::vector<Ruling> rulings;
  if (const auto due = next_look(waits); due && *due <= now) look_for_rings(waits, now, rulings);
  if (next_round_ <= now) look_for_passed_waits(waits, now, rulings);
  return rulings;
}

std::optional<ClusterTime> Referee::next_look(Waits& waits) const {
  const Wait* first = waits.suspects().front();
  if (first == nullptr) return std::nullopt;
  return std::max(next_ring_search_, first->since + kWaitBeforeSearch);
}

void Referee::look_for_rings(Waits& waits, ClusterTime now, std::vector<Ruling>& rulings) {
  RingSearch search = search_for_rings(waits);
  rulings = std::move(search.rulings);
  next_ring_search_ =
      now + std::max(pause_after(search.steps), rulings.empty() ? kWaitBeforeSearch : kTimeToLogRulings);
  // Rulings may be lost, so only a search that finds no ring clears them.
  while (rulings.empty() && !waits.suspects().empty()) waits.suspects().erase(*waits.suspects().front());
}

// A wait insists for twice as long each time, so in the end for longer than the locks in its way are held.
// But for little more, since their holders may need a call that it stops, and then no time is enough.
void Referee::look_for_passed_waits(const Waits& waits, ClusterTime now, std::vector<Ruling>& rulings) {
  absl::flat_hash_map<Ticket, History> before = std::exchange(histories_, {});
  size_t insisting = waits.insisting().size() - waits.reserving_count();
  size_t steps = 0;
  for (const Wait& wait : waits.by_arrival()) {
    if (now - wait.since < kPatience) break;
    steps += 2 * wait.names.size();
    if (wait.only_reserves) {
      // That has not been enough, and others need the room.
      rulings.push_back({Ruling::What::relent, wait.id});
      continue;
    }
    const auto known = before.find(wait.id.arrival);
    History history = known == before.end() ? History{} : known->second;
    if (history.insists != wait.insists_after.has_value()) {
      history.insists = !history.insists;
      history.since = now;
      if (history.insists) {
        ++history.times;
        const ClusterTime enough = kMarginOverHolds * age_of_oldest_obstacle(wait, now);
        history.length = std::max(kFirstInsisting, std::min(2 * history.length, enough));
      }
    }
    if (history.times > 0) histories_[wait.id.arrival] = history;
    const ClusterTime rest = kFirstInsisting * (1 << std::clamp(history.times - 1, 0, kMostDoublings));
    if (now - history.since < (history.insists ? history.length : rest)) continue;
    if (history.insists) {
      for (const Spot& spot : wait.wanted) spot.node->queue->last_relented = now;
      rulings.push_back({Ruling::What::relent, wait.id});
    } else if (insisting < kMostInsisting && is_being_passed(waits, wait)) {
      ++insisting;
      rulings.push_back({Ruling::What::insist, wait.id});
    }
  }
  next_round_ = now + std::max(kRound, pause_after(steps));
}

}  // namespace larch::state
