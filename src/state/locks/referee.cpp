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
constexpr ClusterTime kFirstLook = 1s;
constexpr size_t kMostInsisting = 32;  // Every call is compared with each.

ClusterTime pause_after(size_t steps) { return static_cast<int64_t>(steps) * kPausePerStep; }

Patience::Sight sight_of(const Wait& wait, ClusterTime now) {
  Patience::Sight sight{now, now};
  for (const Spot& spot : wait.wanted) {
    sight.relented = std::max(sight.relented, spot.node->queue->relented_below);
    Place{spot.node}.any_against(wait.mode, [&](LockNode& at, Kind kind) {
      sight.relented = std::max(sight.relented, at.queue->relented_here);
      if (const Stake* stake = at.first_live(kind, wait.holder); stake && stake->since <= sight.oldest) {
        sight.oldest = stake->since;
        sight.its_holder = stake->holder->key.session;
      }
      return false;
    });
  }
  return sight;
}

// Whether it has had nothing in the wait's way at some time after that one. It may have locked again at once.
bool has_let_go(Holder* holder, const Wait& wait, ClusterTime after) {
  if (holder == nullptr) return true;
  const Stake* first = nullptr;  // In the way.
  for (const Spot& spot : wait.wanted) {
    Place{spot.node}.any_against(wait.mode, [&](LockNode& at, Kind kind) {
      const Stake* stake = holder->stake(at, kind);
      if (stake != nullptr && (first == nullptr || stake->since < first->since)) first = stake;
      return false;
    });
  }
  if (first == nullptr) return true;
  // Older locks are out of the way, so it had no other then if it still has as many.
  size_t older = 0;
  for (const Stake& hold : holder->holds) {
    if (hold.since >= first->since) break;
    ++older;
  }
  return first->since > after && older >= first->held_before;
}

void note_relenting(const Wait& wait, ClusterTime now) {
  for (const Spot& spot : wait.wanted) {
    spot.node->queue->relented_here = now;
    for (LockNode* at = spot.node->parent; !at->is_root(); at = at->parent) at->queue->relented_below = now;
  }
}

// To insist is also to leave the queue's order, so a wait first lets those ahead of it go.
bool has_had_its_turn(const Wait& wait) {
  const Asker asker = Asker::of(wait);
  const Place place{&wait.node()};
  const bool has_moved = wait.ticket != wait.id.arrival;
  if (!has_moved && Waits::has_wait_ahead(asker, place) && Waits::takes_turns(asker, place)) return false;
  // Nobody gets past an exclusive lock on the whole name.
  return wait.is_list() || !place.any_against(wait.mode, [&](LockNode& at, Kind kind) {
    return kind == exclusive_here && at.first_live(kind, wait.holder) != nullptr;
  });
}

// Those that came later don't count, or a stream of them could keep it from ever insisting.
bool yields_to_an_elder(const Waits& waits, const Wait& wait, size_t& steps) {
  return std::ranges::any_of(waits.insisting(), [&](const Wait* other) {
    steps += wait.names.size();
    return other->id.arrival < wait.id.arrival && Waits::is_stopped_anywhere_by(*other, wait);
  });
}

}  // namespace

std::vector<Ruling> Referee::look(Waits& waits, const Holds& holds, ClusterTime now) {
  std::vector<Ruling> rulings;
  if (const auto due = next_look(waits); due && *due <= now) look_for_rings(waits, now, rulings);
  if (next_round_ <= now) look_for_passed_waits(waits, holds, now, rulings);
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

// The oldest come first, and every try ends, so each wait finds room to insist.
void Referee::look_for_passed_waits(const Waits& waits, const Holds& holds, ClusterTime now,
                                    std::vector<Ruling>& rulings) {
  size_t insisting = waits.insisting().size() - waits.reserving_count();
  std::vector<Ticket> arrivals;
  if (insisting > 0) {
    for (const Wait& wait : waits.by_arrival()) arrivals.push_back(wait.id.arrival);
  }
  size_t steps = 0;
  for (Wait& wait : waits.by_arrival()) {
    if (now - wait.since < kFirstLook) break;
    steps += 2 * wait.names.size();
    Patience::Sight sight = sight_of(wait, now);
    if (wait.insists_after && !wait.only_reserves)
      sight.earlier_waits = std::ranges::upper_bound(arrivals, *wait.insists_after) - arrivals.begin();
    Patience& patience = wait.patience ? *wait.patience : wait.patience.emplace(wait.since);
    if (const auto& chain = patience.watched_chain())
      sight.chain_has_ended = has_let_go(holds.of(chain->holder), wait, chain->seen);
    patience.see(sight);
    if (wait.only_reserves) {
      // A reservation has no end of its own, and stops no descendant.
      rulings.push_back({Ruling::What::relent, wait.id});
    } else if (wait.insists_after) {
      if (!patience.should_relent()) continue;
      note_relenting(wait, now);
      rulings.push_back({Ruling::What::relent, wait.id});
    } else if (insisting < kMostInsisting && patience.should_insist(wait.deadline) &&
               has_had_its_turn(wait) && !yields_to_an_elder(waits, wait, steps)) {
      ++insisting;
      rulings.push_back({Ruling::What::insist, wait.id});
    }
  }
  next_round_ = now + std::max(kRound, pause_after(steps));
}

}  // namespace larch::state
