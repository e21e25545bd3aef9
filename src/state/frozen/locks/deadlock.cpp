#include "state/frozen/locks/deadlock.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>
#include <map>
#include <utility>
#include <vector>

namespace larch::state::old {
namespace {

enum class Follow { holds, holds_and_queues };

// Every session that waits for the root, directly or through others. Searching backwards costs a session that
// joins a long queue nothing, since nobody is behind it yet.
class Dependents {
 public:
  Dependents(const LockIndex& index, SessionId root, Follow follow) : index_(index) {
    for (pending_.push_back(root); next_ < pending_.size(); ++next_) {
      const SessionId session = pending_[next_];
      add_waiters_for_holds_of(session);
      if (follow == Follow::holds_and_queues && session != root)
        add_waiters_behind(*index.find_wait(session));
    }
  }

  bool empty() const { return yielders_.empty(); }
  bool contains(SessionId session) const { return yielders_.contains(session); }
  // The first wait on the way from this session to the root that only yields to the next, if there is one.
  Wait* yielder(SessionId session) const {
    const auto found = yielders_.find(session);
    return found == yielders_.end() ? nullptr : found->second;
  }

 private:
  void add_waiters_for_holds_of(SessionId holder) {
    Wait* const inherited = yielder(holder);
    const auto add_all = [&](const std::string& /*name*/, const LockIndex::Queue& queue) {
      scan(queue, Ticket{}, [&](Wait& wait) { return add(wait, inherited); });
      return false;
    };
    for (const LockMode held : kLockModes) {
      for (const auto& hold : index_.holds_of(holder)[held]) {
        ++index_.steps();
        // Thousands may share a name, and the first of them has found all its waiters.
        if (held == LockMode::shared && !shared_names_.insert(hold.first).second) continue;
        for (const LockMode mode : modes_against(held)) {
          any_overlapping(index_.queues()[mode], hold.first, add_all);
        }
      }
    }
  }

  void add_waiters_behind(const Wait& ahead) {
    absl::flat_hash_set<const Wait*> offered;  // One may stand behind each of a long list's names.
    const auto add_later = [&](const std::string& /*name*/, const LockIndex::Queue& queue) {
      scan(queue, ahead.ticket, [&](Wait& wait) {
        if (wait.out_of_turn || (ahead.names.size() > 1 && !offered.insert(&wait).second)) return false;
        return !index_.waits_for_holds_of(ahead, wait.session) && add(wait, &wait);
      });
      return false;
    };
    for (const Key& name : ahead.names) {
      for (const LockMode mode : modes_against(ahead.mode)) {
        any_above(index_.queues()[mode], name.bytes, add_later);
      }
    }
  }

  // Offers each wait after the ticket that is not yet found. It remembers from where on a queue has none, or
  // every member of a long queue would walk all those behind it.
  void scan(const LockIndex::Queue& queue, Ticket after, absl::FunctionRef<bool(Wait&)> offer) {
    constexpr Ticket kLast{std::numeric_limits<uint64_t>::max()};
    Ticket& all_found_after = all_found_after_.try_emplace(&queue, kLast).first->second;
    ++index_.steps();
    Ticket last_missing = std::min(after, all_found_after);
    for (auto at = queue.upper_bound(after); at != queue.end() && at->first <= all_found_after; ++at) {
      ++index_.steps();
      if (!contains(at->second->session) && !offer(*at->second)) last_missing = at->first;
    }
    all_found_after = last_missing;
  }

  bool add(const Wait& wait, Wait* first_yielder) {
    yielders_.emplace(wait.session, first_yielder);
    pending_.push_back(wait.session);
    return true;
  }

  const LockIndex& index_;
  std::vector<SessionId> pending_;
  size_t next_ = 0;
  absl::flat_hash_map<SessionId, Wait*> yielders_;
  absl::flat_hash_set<std::string_view> shared_names_;
  absl::flat_hash_map<const LockIndex::Queue*, Ticket> all_found_after_;
};

// False only if no chain of waits leads from this one to a lock of its own session. It goes from name to name
// and walks no queue: a wait yields only to waits for its names or their descendants, so whatever holds up
// one of those overlaps its names too. Only a wait for a list of names can lead elsewhere.
bool may_close_cycle(const LockIndex& index, const Wait& root, size_t most_steps = SIZE_MAX) {
  const uint64_t steps_before = index.steps();
  const auto gives_up = [&] { return index.steps() - steps_before > most_steps; };
  std::vector<const Key*> pending;
  absl::flat_hash_set<std::string_view> seen;
  absl::flat_hash_set<const Wait*> followed;
  LockIndex::Searched searched;
  const auto follow = [&](const Wait& wait) {
    if (!followed.insert(&wait).second) return false;
    for (const Key& name : wait.names) {
      ++index.steps();
      if (seen.insert(name.bytes).second) pending.push_back(&name);
    }
    return gives_up();
  };
  for (follow(root); !pending.empty();) {
    const Wait widest{.session = root.session, .names = {*pending.back()}};
    pending.pop_back();
    if (index.waits_for_holds_of(widest, root.session)) return true;
    index.any_waiting_holder_against(widest, follow, &searched);
    index.any_list_below(widest.names.front().bytes, follow);
    if (gives_up()) return true;
  }
  return false;
}

// This and has_wait_ahead() spare a session with many locks the search, when nobody in its way waits.
bool has_waiting_holder_against(const LockIndex& index, const Wait& wait) {
  return index.any_waiting_holder_against(wait, [](const Wait& /*holders*/) { return true; });
}

// The order of the holds decides which it is.
Wait* first_yielder(const LockIndex& index, const Wait& root, const Dependents& dependents) {
  Wait* yielder = nullptr;
  index.any_holder_against(root, [&](SessionId holder, Hold& /*hold*/) {
    yielder = dependents.yielder(holder);
    return yielder != nullptr;
  });
  return yielder;
}

// Those of all the holders that the root waits for, directly or through other holders, in order of arrival.
std::vector<Wait*> all_yielders(const LockIndex& index, const Wait& root, const Dependents& dependents) {
  std::map<Ticket, Wait*> found;
  std::vector<const Wait*> pending{&root};
  absl::flat_hash_set<SessionId> reached;
  absl::flat_hash_set<std::pair<LockMode, std::string_view>> searched;
  LockIndex::Searched holders_searched;
  const auto reach = [&](const Wait& other) {
    if (!dependents.contains(other.session) || !reached.insert(other.session).second) return false;
    if (Wait* yielder = dependents.yielder(other.session)) found.emplace(yielder->ticket, yielder);
    pending.push_back(&other);
    return false;
  };
  while (!pending.empty()) {
    const Wait& wait = *pending.back();
    pending.pop_back();
    for (const Key& name : wait.names) {
      if (searched.emplace(wait.mode, name.bytes).second)
        index.any_waiting_holder_against({.session = wait.session, .names = {name}, .mode = wait.mode}, reach,
                                         &holders_searched);
    }
  }
  std::vector<Wait*> yielders;
  yielders.reserve(found.size());
  for (const auto& [ticket, yielder] : found) yielders.push_back(yielder);
  return yielders;
}

bool has_wait_ahead(const LockIndex& index, const Wait& wait) {
  return index.any_wait_ahead(wait, [](Wait& /*ahead*/) { return true; });
}

// The queues that wait for the session's locks, perhaps more than once.
bool any_queue_behind(const LockIndex& index, SessionId session,
                      absl::FunctionRef<bool(const std::string&, const LockIndex::Queue&)> test) {
  for (const LockMode held : kLockModes) {
    for (const auto& hold : index.holds_of(session)[held]) {
      for (const LockMode mode : modes_against(held)) {
        if (any_overlapping(index.queues()[mode], hold.first, test)) return true;
      }
    }
  }
  return false;
}

}  // namespace

bool keeps_nobody_waiting(const LockIndex& index, SessionId session) {
  constexpr size_t kMostHoldsLookedAt = 64;
  const auto any = [](const std::string& /*name*/, const LockIndex::Queue& /*queue*/) { return true; };
  return index.holds_of(session).size() <= kMostHoldsLookedAt && !any_queue_behind(index, session, any);
}

bool keeps_few_names_waiting(const LockIndex& index, SessionId session, size_t most, const Search& search) {
  absl::flat_hash_set<const LockIndex::Queue*> queues;
  absl::flat_hash_set<const Wait*> waits;
  size_t names = 0;
  const auto is_too_many = [&](const LockIndex::Queue::value_type& place) {
    ++index.steps();
    if (waits.insert(place.second).second) names += place.second->names.size();
    return names > most || search.gives_up();
  };
  index.steps() += index.holds_of(session).size();
  return !any_queue_behind(index, session, [&](const std::string& /*name*/, const LockIndex::Queue& queue) {
    return queues.insert(&queue).second && std::ranges::any_of(queue, is_too_many);
  });
}

bool needs_longer_search(const LockIndex& index, const Wait& wait, size_t steps) {
  return !keeps_nobody_waiting(index, wait.session) && may_close_cycle(index, wait, steps);
}

bool closes_cycle_of_holders(const LockIndex& index, const Wait& wait) {
  if (keeps_nobody_waiting(index, wait.session)) return false;
  if (!has_waiting_holder_against(index, wait) || !may_close_cycle(index, wait)) return false;
  const Dependents dependents(index, wait.session, Follow::holds);
  return index.any_waiting_holder_against(
      wait, [&](const Wait& other) { return dependents.contains(other.session); });
}

std::vector<Wait*> yielders_on_cycles(const LockIndex& index, Wait& wait, Yielders how_many) {
  if (keeps_nobody_waiting(index, wait.session)) return {};
  if (!has_wait_ahead(index, wait) && !has_waiting_holder_against(index, wait)) return {};
  if (!may_close_cycle(index, wait)) return {};
  const Dependents dependents(index, wait.session, Follow::holds_and_queues);
  if (dependents.empty()) return {};
  if (index.any_wait_ahead(wait, [&](Wait& ahead) { return dependents.contains(ahead.session); }))
    return {&wait};
  const auto has_yielder = [&](const Wait& other) { return dependents.yielder(other.session) != nullptr; };
  if (!index.any_waiting_holder_against(wait, has_yielder)) return {};
  if (how_many == Yielders::one) return {first_yielder(index, wait, dependents)};
  return all_yielders(index, wait, dependents);
}

}  // namespace larch::state::old
