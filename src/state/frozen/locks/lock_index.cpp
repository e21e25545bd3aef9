#include "state/frozen/locks/lock_index.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>

#include "base/check.h"

namespace larch::state::old {
namespace {

template <class Names, class Member>
void remove_member(Names& names, const std::string& name, Member member) {
  const auto found = names.find(name);
  if (found == names.end()) return;
  found->second.erase(member);
  if (found->second.empty()) names.erase(found);
}

bool overlaps_any(const std::vector<Key>& sorted, std::string_view name) {
  const auto bytes = [](const Key& key) { return std::string_view(key.bytes); };
  for (size_t end = name.find('\0'); end + 1 < name.size(); end = name.find('\0', end + 1)) {
    if (std::ranges::binary_search(sorted, name.substr(0, end + 1), {}, bytes)) return true;
  }
  return any_at_or_below(sorted, name);
}

}  // namespace

Hold& LockIndex::add_hold(SessionId session, LockMode mode, const std::string& name, ClusterTime since) {
  const auto [place, added] = holds_[session][mode].try_emplace(name);
  Hold& hold = place->second;
  if (added) {
    hold.since = since;
    hold.place_by_age = by_age_.insert(by_age_.end(), {session, mode, &place->first, &hold});
    holders_[mode][name][session] = &hold;
    hold.watchers.holder = session;
    sieve_.on_counting(mode, name);
    name_bytes_ += name.size();
  }
  return hold;
}

void LockIndex::remove_hold(const Hold& hold) {
  ++steps_;
  const HoldRef gone = *hold.place_by_age;
  by_age_.erase(hold.place_by_age);
  name_bytes_ -= gone.name->size();
  remove_member(holders_[gone.mode], *gone.name, gone.session);
  const auto holds = holds_.find(gone.session);
  auto& names = holds->second[gone.mode];
  names.erase(names.find(*gone.name));
  if (holds->second.size() > 0) return;
  holds_.erase(holds);
  if (overlooked_.erase(gone.session) > 0 && overlooked_.empty()) sieve_.forget_all();
}

void LockIndex::sort_by_age() {
  std::vector<std::pair<ClusterTime, std::list<HoldRef>::iterator>> places;
  places.reserve(by_age_.size());
  for (auto at = by_age_.begin(); at != by_age_.end(); ++at) places.emplace_back(at->hold->since, at);
  std::ranges::stable_sort(places, {}, [](const auto& place) { return place.first; });
  for (const auto& place : places) by_age_.splice(by_age_.end(), by_age_, place.second);
}

Wait& LockIndex::add_wait(Wait wait) {
  const Ticket ticket = wait.ticket;
  Wait& added = waits_[ticket] = std::move(wait);
  LARCH_CHECK(wait_of_.emplace(added.session, &added).second);
  for (const Key& name : added.names) {
    add_to_queue(name.bytes, added);
    if (added.names.size() > 1) lists_[name.bytes][ticket] = &added;
    name_bytes_ += name.bytes.size();
  }
  if (holds_.contains(added.session)) waiting_holders_[ticket] = &added;
  names_in_long_waits_ += added.names_beyond_short_list();
  waited_name_count_ += added.names.size();
  return added;
}

void LockIndex::remove_wait(const Wait& wait) {
  const Ticket ticket = wait.ticket;
  for (const Key& name : wait.names) {
    remove_from_queue(name.bytes, wait);
    if (wait.names.size() > 1) remove_member(lists_, name.bytes, ticket);
    name_bytes_ -= name.bytes.size();
  }
  names_in_long_waits_ -= wait.names_beyond_short_list();
  waited_name_count_ -= wait.names.size();
  waiting_holders_.erase(ticket);
  wait_of_.erase(wait.session);
  waits_.erase(ticket);
}

void LockIndex::add_to_queue(const std::string& name, Wait& wait) {
  auto& [stored_name, queue] = *queues_[wait.mode].try_emplace(name).first;
  queue[wait.ticket] = &wait;
  if (queue.begin()->first == wait.ticket) heads(wait.mode).set(stored_name, wait.ticket);
}

void LockIndex::remove_from_queue(const std::string& name, const Wait& wait) {
  const auto found = queues_[wait.mode].find(name);
  if (found == queues_[wait.mode].end()) return;
  Queue& queue = found->second;
  queue.erase(wait.ticket);
  if (queue.empty()) {
    heads(wait.mode).erase(name);
    queues_[wait.mode].erase(found);
  } else if (queue.begin()->first > wait.ticket) {
    heads(wait.mode).set(found->first, queue.begin()->first);
  }
}

const ByModeAndName<Hold>& LockIndex::holds_of(SessionId session) const {
  static const ByModeAndName<Hold> kNone;
  const auto found = holds_.find(session);
  return found == holds_.end() ? kNone : found->second;
}

Hold* LockIndex::find_hold(SessionId session, LockMode mode, const std::string& name) const {
  const auto holders = holders_[mode].find(name);
  if (holders == holders_[mode].end()) return nullptr;
  const auto hold = holders->second.find(session);
  return hold == holders->second.end() ? nullptr : hold->second;
}

Wait* LockIndex::find_wait(SessionId session) const {
  const auto found = wait_of_.find(session);
  return found == wait_of_.end() ? nullptr : found->second;
}

Hold* LockIndex::obstacle_to(const Wait& wait, const Hold* but_for) const {
  Hold* found = nullptr;
  if (overlooked_.empty()) {
    any_holder_against(wait, [&](SessionId /*holder*/, Hold& hold) {
      if (&hold != but_for) found = &hold;
      return found != nullptr;
    });
    return found;
  }
  const auto sift = [this](const Hold& hold) {
    return overlooked_.contains(hold.place_by_age->session) ? std::optional<std::string_view>("")
                                                            : std::nullopt;
  };
  const auto skip = [&](const Hold& hold) {
    return &hold == but_for || hold.place_by_age->session == wait.session;
  };
  const Key* cover = nullptr;
  for (const Key& name : wait.names) {
    if (cover != nullptr && cover->contains(name)) continue;
    cover = &name;
    for (const LockMode mode : modes_against(wait.mode)) {
      found = sieve_.find_overlapping(*this, mode, name.bytes, sift, skip);
      if (found != nullptr) return found;
    }
  }
  return nullptr;
}

bool LockIndex::any_holder_against(const Wait& wait, absl::FunctionRef<bool(SessionId, Hold&)> test,
                                   Searched* searched) const {
  const auto any_other = [&](const std::string& /*name*/, const Holders& holders) {
    if (searched != nullptr && holders.size() > 1 && !searched->insert(&holders).second) return false;
    return std::any_of(holders.begin(), holders.end(), [&](const auto& holder) {
      ++steps_;
      return holder.first != wait.session && test(holder.first, *holder.second);
    });
  };
  const Key* cover = nullptr;
  for (const Key& name : wait.names) {
    if (cover != nullptr && name.bytes.starts_with(cover->bytes)) continue;
    cover = &name;
    for (const LockMode mode : modes_against(wait.mode)) {
      if (any_overlapping(holders_[mode], name.bytes, any_other)) return true;
    }
  }
  return false;
}

bool LockIndex::any_waiting_holder_against(const Wait& wait, absl::FunctionRef<bool(const Wait&)> test,
                                           Searched* searched) const {
  Searched by_these_names;  // All of a long list may have one ancestor.
  // Whichever list is shorter is walked: the holds in the way, or the holders that wait.
  size_t steps_left = waiting_holders_.size();
  bool found = false;
  const bool stopped = any_holder_against(
      wait,
      [&](SessionId holder, Hold& /*hold*/) {
        const Wait* other = find_wait(holder);
        found = other != nullptr && test(*other);
        return found || steps_left-- == 0;
      },
      searched != nullptr ? searched : &by_these_names);
  if (found || !stopped) return found;
  return std::ranges::any_of(waiting_holders_, [&](const auto& place) {
    const Wait& other = *place.second;
    return other.session != wait.session && waits_for_holds_of(wait, other.session) && test(other);
  });
}

bool LockIndex::any_list_below(const std::string& name, absl::FunctionRef<bool(const Wait&)> test) const {
  return any_below(lists_, name, [&](const std::string& /*name*/, const Queue& queue) {
    return std::ranges::any_of(queue, [&](const auto& place) { return test(*place.second); });
  });
}

bool LockIndex::any_wait_ahead(const Wait& wait, absl::FunctionRef<bool(Wait&)> test) const {
  return any_wait_ahead(wait, test, [] { return false; });
}

bool LockIndex::any_wait_ahead(const Wait& wait, absl::FunctionRef<bool(Wait&)> test,
                               absl::FunctionRef<bool()> gives_up) const {
  if (wait.out_of_turn) return false;
  absl::flat_hash_set<const Wait*> lists_seen;  // One stands in the queue of each of its names.
  const auto matches = [&](const Queue::value_type& place) {
    Wait& earlier = *place.second;
    if (earlier.names.size() > 1 && !lists_seen.insert(&earlier).second) return false;
    return waits_for_holds_of(earlier, wait.session) ? gives_up() : test(earlier);
  };
  return any_queue_ahead(wait, [&](LockMode mode, std::string_view name) {
    if (gives_up()) return true;
    // Then the whole queue waits for this session, which spares a holder the walk along it.
    if (holds_against(wait.session, mode, name)) return false;
    const Queue& queue = queues_[mode].find(name)->second;
    return std::any_of(std::make_reverse_iterator(queue.lower_bound(wait.ticket)), queue.rend(), matches);
  });
}

bool LockIndex::any_place_ahead(const Wait& wait, absl::FunctionRef<bool(bool is_passed)> test) const {
  absl::flat_hash_map<const Wait*, bool> passes;
  return any_queue_ahead(wait, [&](LockMode mode, std::string_view name) {
    if (holds_against(wait.session, mode, name)) return test(true);
    if (test(false)) return true;
    const auto lists = lists_.find(name);
    if (lists == lists_.end()) return false;
    return std::ranges::any_of(lists->second, [&](const Queue::value_type& place) {
      ++looks_;
      const Wait& list = *place.second;
      if (list.mode != mode) return test(false);
      const auto [known, is_new] = passes.try_emplace(&list);
      if (is_new) known->second = waits_for_holds_of(list, wait.session);
      return test(known->second);
    });
  });
}

bool LockIndex::any_queue_ahead(const Wait& wait,
                                absl::FunctionRef<bool(LockMode, std::string_view)> test) const {
  for (const LockMode mode : modes_against(wait.mode)) {
    const auto any_earlier = [&](std::string_view name) {
      ++looks_;
      return test(mode, name);
    };
    const Key* cover = nullptr;
    for (const Key& name : wait.names) {
      if (cover != nullptr && cover->contains(name)) continue;
      cover = &name;
      if (holds_above(wait.session, mode, name.bytes)) continue;  // All the queues below wait for it.
      if (heads(mode).any_below(name.bytes, wait.ticket, any_earlier)) return true;
    }
  }
  return false;
}

std::optional<SessionId> LockIndex::exclusive_holder(const std::string& name) const {
  const auto holders = holders_[LockMode::exclusive].find(name);
  if (holders == holders_[LockMode::exclusive].end()) return std::nullopt;
  for (const auto& [session, hold] : holders->second) {
    if (!overlooked_.contains(session)) return session;
  }
  return std::nullopt;
}

Wait* LockIndex::heir_to(const std::string& name) const {
  const auto queue = queues_[LockMode::exclusive].find(name);
  if (queue == queues_[LockMode::exclusive].end()) return nullptr;
  Wait* first = queue->second.begin()->second;
  const std::optional<SessionId> holder = exclusive_holder(name);
  if (first->names.size() != 1 || !holder || holder == first->session) return nullptr;

  const Hold* hold = find_hold(*holder, LockMode::exclusive, name);
  if (hold->count != 1 || obstacle_to(*first, hold) != nullptr) return nullptr;
  const auto is_earlier = [&](const std::string& /*name*/, const Queue& each) {
    return each.begin()->first < first->ticket;
  };
  const auto any = [this](std::string_view /*name*/) {
    ++looks_;
    return true;
  };
  for (const LockMode mode : kLockModes) {
    if (any_above(queues_[mode], name, is_earlier) || heads(mode).any_below(name, first->ticket, any))
      return nullptr;
  }
  return first;
}

bool LockIndex::waits_for_holds_of(const Wait& wait, SessionId session) const {
  // Whichever list is shorter is walked: its holds, or the names.
  if (const ByModeAndName<Hold>& holds = holds_of(session); holds.size() < wait.names.size()) {
    return std::ranges::any_of(modes_against(wait.mode), [&](LockMode held) {
      return std::ranges::any_of(holds[held], [&](const auto& hold) {
        ++steps_;
        return overlaps_any(wait.names, hold.first);
      });
    });
  }
  return std::ranges::any_of(wait.names, [&](const Key& name) {
    ++steps_;
    return holds_against(session, wait.mode, name.bytes);
  });
}

bool LockIndex::holds_against(SessionId session, LockMode mode, std::string_view name) const {
  const ByModeAndName<Hold>& holds = holds_of(session);
  const auto modes = modes_against(mode);
  return std::any_of(modes.begin(), modes.end(), [&](LockMode held) {
    return any_overlapping(holds[held], name,
                           [](const auto& /*name*/, const auto& /*hold*/) { return true; });
  });
}

bool LockIndex::holds_above(SessionId session, LockMode mode, std::string_view name) const {
  const ByModeAndName<Hold>& holds = holds_of(session);
  return std::ranges::any_of(modes_against(mode), [&](LockMode held) {
    return any_above(holds[held], name, [](const auto& /*name*/, const auto& /*hold*/) { return true; });
  });
}

void LockIndex::check_invariants() const {
  size_t holds = 0;
  for (const LockMode mode : kLockModes) {
    for (const auto& [name, holders] : holders_[mode]) {
      LARCH_CHECK(!holders.empty());
      holds += holders.size();
      for (const auto& [session, hold] : holders) {
        LARCH_CHECK(hold == &holds_of(session)[mode].at(name) && hold->count > 0);
        const Wait same{.session = session, .names = {Key{name}}, .mode = mode};
        const auto is_live = [this](SessionId holder, Hold& /*hold*/) {
          return !overlooked_.contains(holder);
        };
        LARCH_CHECK(overlooked_.contains(session) || !any_holder_against(same, is_live));
      }
    }
    for (const auto& queue : queues_[mode]) {
      LARCH_CHECK(!queue.second.empty());
      const Ticket first = queue.second.begin()->first;
      const auto is_it = [&](std::string_view name) { return name == queue.first; };
      LARCH_CHECK(heads(mode).any_below(queue.first, first + 1, is_it));
      LARCH_CHECK(!heads(mode).any_below(queue.first, first, is_it));
      for (const auto& [ticket, wait] : queue.second) LARCH_CHECK(wait == &waits_.at(ticket));
    }
  }
  LARCH_CHECK(holds == hold_count() && waits_.size() == wait_of_.size());
}

}  // namespace larch::state::old
