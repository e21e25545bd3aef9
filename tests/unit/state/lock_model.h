#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "state/locks/waits.h"

namespace larch::state {

// The manual's rules for locks, by brute force.
struct LockModel {
  struct Waiter {
    SessionId session;
    Lock lock;  // Its names are sorted.
    size_t position = 0;
    uint64_t ticket = UINT64_MAX;
    bool is_excused = false;
    std::optional<uint64_t> insists_after;
    bool only_reserves = false;
    const Key& name() const { return lock.names[position]; }
  };
  struct Hold {
    uint32_t count = 0;
    bool was_warned = false;
  };
  struct Warning {
    LockMode mode;
    Key name;
    std::vector<Key> cleared;
  };

  static bool overlap(const Key& one, const Key& other) { return one.contains(other) || other.contains(one); }
  static bool conflict(LockMode one, LockMode other) {
    return one == LockMode::exclusive || other == LockMode::exclusive;
  }
  bool bars(SessionId holder, LockMode mode, const Key& name) const {
    return std::ranges::any_of(holds, [&](const auto& hold) {
      const auto& [session, held_mode, held] = hold.first;
      return session == holder && conflict(mode, held_mode) && overlap(held, name);
    });
  }
  bool waits_for_locks_of(const Waiter& waiter, SessionId holder) const {
    return holder != waiter.session && std::ranges::any_of(waiter.lock.names, [&](const Key& name) {
             return bars(holder, waiter.lock.mode, name);
           });
  }
  bool yields_to(const Waiter& waiter, const Key& name, const Waiter& other) const {
    if (waiter.is_excused || !conflict(waiter.lock.mode, other.lock.mode)) return false;
    if (other.ticket < waiter.ticket && name.contains(other.name()) &&
        !bars(waiter.session, LockMode::exclusive, name))
      return true;
    return stops(other, waiter, name);
  }
  bool stops(const Waiter& other, const Waiter& waiter, const Key& name) const {
    return other.insists_after && waiter.ticket > *other.insists_after &&
           conflict(waiter.lock.mode, other.lock.mode) && !waits_for_locks_of(other, waiter.session) &&
           std::ranges::any_of(other.lock.names, [&](const Key& each) {
             return other.only_reserves ? name.contains(each) : overlap(each, name);
           });
  }
  bool is_locked(const Waiter& waiter, const Key& name) const {
    return std::ranges::any_of(holds, [&](const auto& hold) {
      const auto& [session, mode, held] = hold.first;
      return session != waiter.session && conflict(mode, waiter.lock.mode) && overlap(held, name);
    });
  }
  bool may_reserve(const Waiter& list) const {
    size_t reserving = 0;
    for (const auto& [session, other] : waits) {
      reserving += other.only_reserves ? 1 : 0;
      for (const Key& name : list.lock.names) {
        if (!other.only_reserves && stops(other, list, name)) return false;
      }
    }
    return !list.is_excused && reserving < Waits::kMostReserving && is_locked(list, list.name());
  }
  bool is_held_up(const Waiter& waiter, const Key& name) const {
    return is_locked(waiter, name) || std::ranges::any_of(waits, [&](const auto& other) {
             return yields_to(waiter, name, other.second);
           });
  }
  std::optional<size_t> first_held_up(const Waiter& waiter) const {
    for (size_t at = 0; at < waiter.lock.names.size(); ++at) {
      if (is_held_up(waiter, waiter.lock.names[at])) return at;
    }
    return std::nullopt;
  }

  // The next wait to be granted, once the lists before it have moved on.
  Waiter* next_grant() {
    if (!heirs.empty()) {
      Waiter& heir = waits.at(heirs.back());
      heirs.pop_back();
      return &heir;
    }
    for (;;) {
      Waiter* first = nullptr;
      const auto order = [](const Waiter& each) {
        return std::pair(each.lock.names.size() > 1, each.ticket);
      };
      for (auto& [session, each] : waits) {
        if (!is_held_up(each, each.name()) && (first == nullptr || order(each) < order(*first)))
          first = &each;
      }
      if (first == nullptr) return nullptr;
      size_t& left = first->lock.names.size() == 1 ? work[0] : work[1];
      if (left == 0) return ++put_off, nullptr;
      LockLoad load;
      for (const Key& name : first->lock.names) load += LockLoad::of(name.bytes);
      left -= std::min(left, load.work());
      const std::optional<size_t> position = first_held_up(*first);
      if (!position) return first;
      first->position = *position;
      first->ticket = ++last_ticket;
      ++moves;
      if (!may_reserve(*first)) continue;
      first->is_excused = first->only_reserves = true;
      first->insists_after = last_ticket;
      ++reservations;
    }
  }

  // Of an exclusive hold.
  const Waiter* heir_to(SessionId holder, const Key& name) {
    const auto hold = holds.extract({holder, LockMode::exclusive, name});
    const Waiter* first = nullptr;
    for (const auto& [session, each] : waits) {
      if (overlap(each.name(), name) && (first == nullptr || each.ticket < first->ticket)) first = &each;
    }
    const bool is_heir = hold.mapped().count == 1 && first != nullptr && first->session != holder &&
                         first->lock.names == std::vector{name} && first->lock.mode == LockMode::exclusive &&
                         !is_held_up(*first, name);
    holds[hold.key()] = hold.mapped();
    return is_heir ? first : nullptr;
  }

  bool warns(LockMode mode, const Key& name) const {
    return std::ranges::any_of(warnings, [&](const Warning& each) {
      const Key& part = name.contains(each.name) ? each.name : name;
      return conflict(mode, each.mode) && overlap(name, each.name) &&
             std::ranges::none_of(each.cleared, [&](const Key& cleared) { return cleared.contains(part); });
    });
  }
  void release(SessionId session, LockMode mode, const Key& name, Freeing why) {
    const Hold hold = holds.extract({session, mode, name}).mapped();
    if (why == Freeing::expired) warnings.push_back({mode, name});
    if (why == Freeing::expired || !hold.was_warned) return;
    std::erase_if(warnings, [&](const Warning& each) { return name.contains(each.name); });
    for (Warning& each : warnings) {
      if (each.name.contains(name)) each.cleared.push_back(name);
    }
  }

  bool is_on_ring(const Waiter& from, bool through_queues) const {
    std::set<const Waiter*> reached;
    for (std::vector<const Waiter*> pending{&from}; !pending.empty();) {
      const Waiter& waiter = *pending.back();
      pending.pop_back();
      for (const auto& [session, next] : waits) {
        const bool edge =
            waits_for_locks_of(waiter, session) || (through_queues && yields_to(waiter, waiter.name(), next));
        if (edge && reached.insert(&next).second) pending.push_back(&next);
      }
    }
    return reached.contains(&from);
  }

  std::map<std::tuple<SessionId, LockMode, Key>, Hold> holds;
  std::map<SessionId, Waiter> waits;
  std::vector<Warning> warnings;
  uint64_t last_ticket = 0;
  std::vector<SessionId> heirs;  // Of the holds that have just ended.
  std::array<size_t, 2> work{};  // What is left for single names, and for lists.
  size_t moves = 0;
  size_t reservations = 0;
  size_t put_off = 0;
};

}  // namespace larch::state
