// A call is held up at a name by:
// - another session's conflicting lock;
// - an earlier conflicting wait for that name or a descendant, unless the caller holds an overlapping lock;
// - an earlier berth on an overlapping name, with the same exception, unless it too wants only a berth;
// - a conflicting wait that insists on an overlapping name, or reserves that name or a descendant, unless
//   that waits for the caller's own locks.
// So later calls pass a wait for an ancestor, and a list at its other names. To end that, a short list
// reserves its names once it has lost a turn, and any wait insists after a second, when its Patience
// says. In a ring that only waits' order closes, nobody fails: one wait is excused from them.
#include "state/locks/waits.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "state/locks/lock_names.h"

namespace larch::state {
namespace {

Kind kind_at(const Wait& wait, const LockNode& node) {
  return &node == &wait.node() ? here(wait.mode) : below(wait.mode);
}

bool conflict(LockMode one, LockMode other) {
  return one == LockMode::exclusive || other == LockMode::exclusive;
}

bool overlaps_any(const std::vector<Key>& sorted, std::string_view name) {
  const auto bytes = [](const Key& key) { return std::string_view(key.bytes); };
  for (size_t end = name.find('\0'); end + 1 < name.size(); end = name.find('\0', end + 1)) {
    if (std::ranges::binary_search(sorted, name.substr(0, end + 1), {}, bytes)) return true;
  }
  return any_at_or_below(sorted, name);
}

bool holds_near(const Asker& asker, Place place) {
  return asker.counts_on_own_locks && place.is_barred_by(asker.holder, LockMode::exclusive);
}

// An excuse doesn't count, since it is given as soon as the berths ahead have left the queue.
bool yields_to_berths(const Asker& asker, Place place) {
  return !asker.is_brief && !holds_near(asker, place) && !planted(Bug::pass_berth);
}

// Whichever is shorter is walked: its names, or the holder's locks.
bool waits_for_locks_of(const Wait& wait, Holder& holder) {
  if (wait.names.size() <= holder.load.names) {
    return std::ranges::any_of(
        wait.wanted, [&](const Spot& spot) { return Place{spot.node}.is_barred_by(&holder, wait.mode); });
  }
  for (const Stake& hold : holder.holds) {
    if (conflict(mode_of(hold.kind), wait.mode) && overlaps_any(wait.names, hold.node->name())) return true;
  }
  return false;
}

// The number of names before the first that it stops.
size_t first_stopped_by(const Wait& insisting, const Asker& asker, std::span<const Key> names) {
  if (asker.is_excused || asker.ticket <= insisting.insists_after || !conflict(asker.mode, insisting.mode))
    return names.size();
  const auto first = std::ranges::find_if(names, [&](const Key& name) {
    return insisting.only_reserves ? any_at_or_below(insisting.names, name.bytes)
                                   : overlaps_any(insisting.names, name.bytes);
  });
  const bool passes = first != names.end() && asker.counts_on_own_locks && asker.holder != nullptr &&
                      waits_for_locks_of(insisting, *asker.holder);
  return passes ? names.size() : static_cast<size_t>(first - names.begin());
}

}  // namespace

void Waits::load(std::vector<WaitRow> rows, absl::FunctionRef<Holder*(SessionId)> holder_of) {
  std::ranges::sort(rows, {}, [](const WaitRow& row) { return row.id.arrival; });
  std::vector<Wait*> waits;
  waits.reserve(rows.size());
  for (WaitRow& row : rows) {
    Holder* holder = holder_of(row.id.session);
    waits.push_back(&insert(std::move(row), holder));
  }
  std::ranges::sort(waits, {}, [](const Wait* wait) { return wait->ticket; });
  for (Wait* wait : waits) stand(*wait);
  first_ready();
}

void Waits::add(WaitRow row, Holder* holder) {
  ledger_.insert(Table::waits, row.id.session, row);
  stand(insert(std::move(row), holder));
}

Wait& Waits::insert(WaitRow row, Holder* holder) {
  const auto [place, is_new] = all_.try_emplace(row.id.session);
  LARCH_CHECK(is_new);
  Wait& wait = place->second;
  static_cast<WaitRow&>(wait) = std::move(row);
  wait.holder = holder;
  if (holder != nullptr) holder->wait = &wait;
  wait.wanted.reserve(wait.names.size());
  for (const Key& name : wait.names) {
    LockNode& node = tree_.want(name.bytes);
    if (wait.is_for_berth.value) ++node.queue->wanted_for_berths;
    node.queue->wanted.push_back(wait.wanted.emplace_back(Spot{&wait, &node}));
    load_.add(wait.id.session, LockLoad::of(name.bytes));
  }
  shares_.take(wait.id.session, Stock::long_wait_names, names_beyond_short_list(wait.names.size()));
  by_arrival_.push_back(wait);
  time(wait);
  if (wait.insists_after) insisting_.push_back(&wait);
  return wait;
}

void Waits::remove(Wait& wait) {
  leave_queue(wait);
  if (wait.insists_after) stop_insisting(wait);
  stop_timing(wait);
  by_arrival_.erase(wait);
  shares_.give_back(wait.id.session, Stock::long_wait_names, names_beyond_short_list(wait.names.size()));
  for (const Key& name : wait.names) load_.remove(wait.id.session, LockLoad::of(name.bytes));
  for (Spot& spot : wait.wanted) {
    spot.node->queue->wanted.erase(spot);
    if (wait.is_for_berth.value) --spot.node->queue->wanted_for_berths;
    LockTree::stop_wanting(*spot.node);
  }
  if (wait.holder != nullptr) wait.holder->wait = nullptr;
  const SessionId session = wait.id.session;
  ledger_.erase(Table::waits, session);
  all_.erase(session);
}

void Waits::move(Wait& wait, uint32_t position, Ticket ticket) {
  LARCH_CHECK(position < wait.names.size() && ticket >= wait.ticket);
  leave_queue(wait);
  wait.position = position;
  wait.ticket = ticket;
  stand(wait);
  save(wait);
}

// It is excused by this, so it must have met a lock and not just a queue, and must yield to all that insist.
void Waits::reserve_if_allowed(Wait& wait) {
  if (wait.is_excused || wait.names.size() > kShortList || reserving_count() >= kMostReserving) return;
  const auto is_held = [&](LockNode& at, Kind kind) { return at.first_live(kind, wait.holder) != nullptr; };
  const auto stops_it = [&](const Wait* each) {
    return !each->only_reserves && first_stopped_by(*each, Asker::of(wait), wait.names) < wait.names.size();
  };
  if (!Place{&wait.node()}.any_against(wait.mode, is_held) || std::ranges::any_of(insisting_, stops_it))
    return;
  wait.only_reserves = true;
  set_insisting(wait, wait.ticket);
}

size_t Waits::reserving_count() const {
  return static_cast<size_t>(std::ranges::count_if(insisting_, &Wait::only_reserves));
}

void Waits::excuse(Wait& wait) {
  wait.is_excused = true;
  unpark(wait);
  wake(wait);
  save(wait);
}

void Waits::set_insisting(Wait& wait, std::optional<Ticket> after) {
  if (after.has_value() == wait.insists_after.has_value()) return;
  wait.insists_after = after;
  if (after) {
    insisting_.push_back(&wait);
    excuse(wait);
  } else {
    wait.only_reserves = false;
    stop_insisting(wait);
    save(wait);
  }
}

void Waits::stop_insisting(Wait& wait) {
  std::erase(insisting_, &wait);
  for (Wait* stopped : std::exchange(stopped_, {})) wake(*stopped);
}

void Waits::set_doubted(Wait& wait, bool is_doubted) {
  if (wait.is_doubted == is_doubted) return;
  stop_timing(wait);
  wait.is_doubted = is_doubted;
  time(wait);
  save(wait);
}

void Waits::time(Wait& wait) {
  if (wait.is_doubted) {
    doubted_[wait.id.arrival] = &wait;
  } else if (wait.deadline) {
    deadlines_[{*wait.deadline, wait.id.arrival}] = &wait;
  }
}

void Waits::stop_timing(const Wait& wait) {
  if (wait.is_doubted) {
    doubted_.erase(wait.id.arrival);
  } else if (wait.deadline) {
    deadlines_.erase({*wait.deadline, wait.id.arrival});
  }
}

// Its ticket is the latest, unless that was its berth's.
void Waits::stand(Wait& wait) {
  LARCH_CHECK(wait.standing.empty() && wait.parked_at == nullptr);
  for (LockNode* at = &wait.node(); !at->is_root(); at = at->parent) wait.standing.push_back({&wait, at});
  const auto is_later = [&](const Spot& other) { return other.wait->ticket > wait.ticket; };
  for (Spot& spot : wait.standing)
    spot.node->queue->standing[kind_at(wait, *spot.node)].insert(spot, is_later);
  if (wait.holder != nullptr) suspects_.push_back(wait);
  wake(wait);
}

void Waits::leave_queue(Wait& wait) {
  unpark(wait);
  for (Spot& spot : wait.standing) {
    spot.node->queue->standing[kind_at(wait, *spot.node)].erase(spot);
    wake_at(*spot.node);
  }
  wait.standing.clear();
  woken_.erase({wait.is_list(), wait.ticket});
  if (Suspects::is_in_one(wait)) suspects_.erase(wait);
}

void Waits::wake_at(LockNode& node) {
  if (!node.queue || node.queue->parked.empty()) return;
  const auto& parked = node.queue->parked;
  for (auto first = parked.begin(); first != parked.end();
       first = parked.upper_bound({first->first.first, Ticket{UINT64_MAX}})) {
    wake(*first->second);
  }
  // Nobody waits for its own locks, so the last holder may go on from anywhere in its group.
  for (const Kind kind : kKinds) {
    const Stake* first = node.first_live(kind);
    Wait* wait = first == nullptr ? nullptr : first->holder->wait;
    if (wait != nullptr && wait->parked_at == &node) wake(*wait);
  }
}

std::optional<uint32_t> Waits::first_held_up(const Asker& asker, std::span<const Key> names) const {
  size_t first = names.size();
  for (const Wait* each : insisting_) first = first_stopped_by(*each, asker, names.first(first));
  const auto is_held = [&](LockNode& at, Kind kind) { return at.first_live(kind, asker.holder) != nullptr; };
  const auto found = std::ranges::find_if(names.first(first), [&](const Key& name) {
    const Place place = tree_.find(name.bytes);
    return place.any_against(asker.mode, is_held) ||
           (has_wait_ahead(asker, place) && takes_turns(asker, place)) ||
           (place.has_berth_before(asker.ticket) && yields_to_berths(asker, place));
  });
  return found == names.end() ? std::nullopt : std::optional(static_cast<uint32_t>(found - names.begin()));
}

bool Waits::takes_turns(const Asker& asker, Place place) {
  return !asker.is_excused && !holds_near(asker, place);
}

bool Waits::has_wait_ahead(const Asker& asker, Place place) {
  if (!place.is_exact || !place.node->queue) return false;
  return std::ranges::any_of(kinds_against(asker.mode, true), [&](Kind kind) {
    const Spot* first = place.node->queue->standing[kind].front();
    return first != nullptr && first->wait->ticket < asker.ticket;
  });
}

bool Waits::is_stopped_by(const Wait& insisting, const Wait& wait) {
  return first_stopped_by(insisting, Asker::of(wait), {&wait.name(), 1}) == 0;
}

bool Waits::is_stopped_anywhere_by(const Wait& insisting, const Wait& wait) {
  return first_stopped_by(insisting, Asker::of(wait), wait.names) < wait.names.size();
}

bool Waits::is_stopped(const Wait& wait) const {
  return std::ranges::any_of(insisting_, [&](const Wait* each) { return is_stopped_by(*each, wait); });
}

Wait* Waits::first_ready() {
  while (!woken_.empty()) {
    Wait& wait = *woken_.begin()->second;
    ++looks_;
    if (!park(wait)) return &wait;
    woken_.erase({wait.is_list(), wait.ticket});
  }
  return nullptr;
}

// It stays where it is if it can, or its whole group would follow it one by one.
bool Waits::park(Wait& wait) {
  if (wait.parked_at != nullptr && park_at(wait, *wait.parked_at)) return true;
  for (LockNode* at = &wait.node(); !at->is_root(); at = at->parent) {
    if (park_at(wait, *at)) return true;
  }
  if (!is_stopped(wait)) return false;
  unpark(wait);
  stopped_.insert(&wait);
  return true;
}

bool Waits::park_at(Wait& wait, LockNode& node) {
  const bool is_its_node = &node == &wait.node();
  const Stake* obstacle = nullptr;
  for (const Kind kind : kinds_against(wait.mode, is_its_node)) {
    if (obstacle == nullptr) obstacle = node.first_live(kind, wait.holder);
  }
  const Asker asker = Asker::of(wait);
  const bool is_in_turn = is_its_node && takes_turns(asker, {&node});
  const bool yields = yields_to_berths(asker, {&wait.node()});
  if (obstacle == nullptr && !(is_in_turn && has_wait_ahead(asker, {&node})) &&
      !(yields && node.queue->has_berth_before(wait.ticket, is_its_node)))
    return false;
  if (obstacle != nullptr) obstacle->holder->obstacles.insert(obstacle);
  if (wait.parked_at == &node) return true;
  unpark(wait);
  using How = Group::How;
  const How how = is_in_turn ? How::in_turn : is_its_node ? How::out_of_turn : How::passing_through;
  wait.parked_at = &node;
  wait.group = {wait.mode, how, wait.is_list(), yields};
  LARCH_CHECK(!node.queue->parked.contains({wait.group, wait.ticket}));  // That wait would never be woken.
  node.queue->parked[{wait.group, wait.ticket}] = &wait;
  return true;
}

void Waits::unpark(Wait& wait) {
  if (!stopped_.empty()) stopped_.erase(&wait);
  LockNode* node = std::exchange(wait.parked_at, nullptr);
  if (node == nullptr) return;
  node->queue->parked.erase({wait.group, wait.ticket});
  wake_at(*node);
}

Wait* Waits::find(SessionId session) const {
  const auto found = all_.find(session);
  return found == all_.end() ? nullptr : found->second.wanted.front().wait;
}

Wait* Waits::find(WaitId id) const {
  Wait* wait = find(id.session);
  return wait != nullptr && wait->id.arrival == id.arrival ? wait : nullptr;
}

void Waits::check_invariants() const {
  LockLoad load;
  size_t deadlines = 0;
  for (Wait& wait : by_arrival_) {
    for (size_t each = 0; each < wait.names.size(); ++each) {
      LARCH_CHECK(wait.wanted[each].node->name() == wait.names[each].bytes);
      load += LockLoad::of(wait.names[each].bytes);
    }
    for (const Spot& spot : wait.standing)
      LARCH_CHECK(spot.link.next == nullptr || wait.ticket < spot.link.next->wait->ticket);
    LARCH_CHECK(wait.holder == nullptr || (wait.holder->wait == &wait && !wait.holder->ending));
    LARCH_CHECK(wait.parked_at != nullptr || stopped_.contains(&wait) ||
                woken_.contains({wait.is_list(), wait.ticket}));
    // No wake-up is lost.
    LARCH_CHECK(first_held_up(Asker::of(wait), {&wait.name(), 1}) ||
                (any_ready() && woken_.begin()->first <= std::pair(wait.is_list(), wait.ticket)));
    if (wait.deadline && !wait.is_doubted) ++deadlines;
  }
  LARCH_CHECK(load == load_.sum() && deadlines == deadlines_.size());
}

}  // namespace larch::state
