#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "state/frozen/locks/hold_sieve.h"
#include "state/frozen/locks/lock_queue_heads.h"
#include "state/locks/lock_names.h"
#include "state/options.h"

namespace larch::state::old {

struct Herd;
struct Hold;
struct Wait;

// The waits to look at again when a hold or a wait ends. Not stored; see Watches.
struct Watchers {
  // What all the waits of a herd have in common.
  struct Kind {
    LockMode mode = LockMode::exclusive;
    bool out_of_turn = false;
    bool holds_locks = false;
    std::string meeting;  // The higher of the two names: theirs and the obstacle's.
    auto operator<=>(const Kind&) const = default;
  };
  using Herds = std::map<Kind, std::unique_ptr<Herd>>;

  Herds herds;
  SessionId holder;  // If it is a hold that they watch.
};

struct Herd {
  std::map<Ticket, Wait*> waits;
  std::vector<Key> names;        // Those that all of them wait for, sorted.
  std::string prefix;            // Each of them waits for some name that begins so.
  Watchers* watching = nullptr;  // None, if it is woken.
  Watchers::Herds::iterator place;
};

struct HoldRef {
  SessionId session;
  LockMode mode = LockMode::exclusive;
  const std::string* name = nullptr;
  Hold* hold = nullptr;
};

struct Hold {
  uint32_t count = 0;
  ClusterTime since{};
  LARCH_FIELDS(count, since)

  Watchers watchers;
  std::list<HoldRef>::iterator place_by_age;
};

struct Wait {
  Ticket ticket;
  SessionId session;
  std::vector<Key> names;  // Sorted, with repeats.
  LockMode mode = LockMode::exclusive;
  ClusterTime since{};
  std::optional<ClusterTime> deadline;
  bool out_of_turn = false;  // It yields to no waiter: that closed a cycle, or a long search found none.
  LARCH_FIELDS(ticket, session, names, mode, since, deadline, out_of_turn)

  // An earlier leader may have told it that it has the lock, so it can't time out. Stored in a row of its
  // own.
  bool doubted = false;
  Watchers watchers;
  Herd* herd = nullptr;
  bool has_nobody_ahead = false;  // Once a search has shown that, it stays so.

  static constexpr size_t kShortList = 16;
  size_t names_beyond_short_list() const { return std::max(names.size(), kShortList) - kShortList; }
};

// Who holds and who waits for each name, and who stands in whose way. A session has at most one wait, and its
// holds don't change while it waits.
class LockIndex {
 public:
  using Holders = std::map<SessionId, Hold*>;
  using Queue = std::map<Ticket, Wait*>;
  // The names whose holders a series of searches has been through.
  using Searched = absl::flat_hash_set<const Holders*>;

  // A new one has a count of zero. Holds and waits keep their addresses.
  Hold& add_hold(SessionId session, LockMode mode, const std::string& name, ClusterTime since);
  void remove_hold(const Hold& hold);
  // The session's holds have ended. They stay here until they are removed, but are in nobody's way.
  void overlook(SessionId session) { overlooked_.insert(session); }
  void sort_by_age();  // After holds were added out of order.
  Wait& add_wait(Wait wait);
  void remove_wait(const Wait& wait);

  const std::map<SessionId, ByModeAndName<Hold>>& holds() const { return holds_; }
  const ByModeAndName<Holders>& holders() const { return holders_; }
  const ByModeAndName<Queue>& queues() const { return queues_; }
  const std::map<Ticket, Wait>& waits() const { return waits_; }
  const std::list<HoldRef>& holds_by_age() const { return by_age_; }
  const ByModeAndName<Hold>& holds_of(SessionId session) const;
  Hold* find_hold(SessionId session, LockMode mode, const std::string& name) const;
  Wait* find_wait(SessionId session) const;
  bool holds_any(SessionId session) const { return holds_.contains(session); }
  size_t hold_count() const { return by_age_.size(); }
  size_t waited_name_count() const { return waited_name_count_; }
  size_t names_in_long_waits() const { return names_in_long_waits_; }
  size_t name_bytes() const { return name_bytes_; }  // Of both.

  // Any conflicting hold of another session that is not overlooked, but for that one.
  Hold* obstacle_to(const Wait& wait, const Hold* but_for = nullptr) const;

  // These call `test` until it returns true, and say whether it did. `wait` need not have been added.
  // Other sessions' holds that conflict with it, overlooked or not.
  bool any_holder_against(const Wait& wait, absl::FunctionRef<bool(SessionId, Hold&)> test,
                          Searched* searched = nullptr) const;
  // The waits of those sessions, in no set order, and perhaps more than once. It costs no more than there are
  // sessions that both hold and wait, however many locks are in the way. It may leave out those that
  // a search with the same `searched` has offered.
  bool any_waiting_holder_against(const Wait& wait, absl::FunctionRef<bool(const Wait&)> test,
                                  Searched* searched = nullptr) const;
  // The waits for several names, of which one is this name or a descendant.
  bool any_list_below(const std::string& name, absl::FunctionRef<bool(const Wait&)> test) const;
  // The earlier waits that it must let go first, the nearest of each queue first.
  bool any_wait_ahead(const Wait& wait, absl::FunctionRef<bool(Wait&)> test) const;
  // True also once it gives up.
  bool any_wait_ahead(const Wait& wait, absl::FunctionRef<bool(Wait&)> test,
                      absl::FunctionRef<bool()> gives_up) const;
  // The queues in which it looks for those.
  bool any_queue_ahead(const Wait& wait, absl::FunctionRef<bool(LockMode, std::string_view)> test) const;
  // For a new wait: each of those queues, and each list in one. `test` is told whether it passes that, as
  // something that waits for its session's locks.
  bool any_place_ahead(const Wait& wait, absl::FunctionRef<bool(bool is_passed)> test) const;

  std::optional<SessionId> exclusive_holder(const std::string& name) const;
  // The wait for just this name that one unlock by its exclusive holder must grant. Later calls can't pass
  // it.
  Wait* heir_to(const std::string& name) const;

  bool waits_for_holds_of(const Wait& wait, SessionId session) const;
  // Counts the holds and waits that searches have looked at, so that tests can bound the work.
  uint64_t& steps() const { return steps_; }
  // Likewise for queues.
  uint64_t looks() const { return looks_; }
  void check_invariants() const;

 private:
  bool holds_against(SessionId session, LockMode mode, std::string_view name) const;
  bool holds_above(SessionId session, LockMode mode, std::string_view name) const;
  QueueHeads& heads(LockMode mode) { return heads_[mode == LockMode::shared ? 1 : 0]; }
  const QueueHeads& heads(LockMode mode) const { return heads_[mode == LockMode::shared ? 1 : 0]; }
  void add_to_queue(const std::string& name, Wait& wait);
  void remove_from_queue(const std::string& name, const Wait& wait);

  std::map<SessionId, ByModeAndName<Hold>> holds_;
  ByModeAndName<Holders> holders_;
  absl::flat_hash_set<SessionId> overlooked_;
  mutable HoldSieve sieve_;  // For the holds that are not overlooked.
  std::list<HoldRef> by_age_;
  std::map<Ticket, Wait> waits_;
  absl::flat_hash_map<SessionId, Wait*> wait_of_;
  ByModeAndName<Queue> queues_;
  std::array<QueueHeads, kLockModes.size()> heads_;
  ByModeAndName<Queue>::Names lists_;  // The part of `queues_` that waits for several names.
  Queue waiting_holders_;
  size_t waited_name_count_ = 0;
  size_t names_in_long_waits_ = 0;
  size_t name_bytes_ = 0;
  mutable uint64_t steps_ = 0;
  mutable uint64_t looks_ = 0;
};

}  // namespace larch::state::old
