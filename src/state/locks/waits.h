#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "state/locks/lock_tree.h"

namespace larch::state {

// Who asks for a lock: a wait, or a new call, which is behind them all.
struct Asker {
  static Asker of(const Wait& wait) {
    return {wait.mode, wait.holder, wait.ticket, wait.is_excused, wait.is_for_berth.value};
  }

  LockMode mode = LockMode::exclusive;
  Holder* holder = nullptr;  // Its session's locks, if it has any.
  Ticket ticket{UINT64_MAX};
  bool is_excused = false;
  bool is_brief = false;  // It wants a berth, or its commit only tests the lock. So it passes berths.
  bool counts_on_own_locks = true;  // To pass waits.
};

// The waits, and what is in their way. Each is either woken, or parked at the one node that holds it up. When
// something leaves a node, only the first of each of its groups is woken, and wakes the next if it goes on.
// So a hand-over costs the same however long the queues are.
class Waits {
 public:
  using ByArrival = Chain<Wait, &Wait::by_arrival>;
  using Suspects = Chain<Wait, &Wait::among_suspects>;

  Waits(Ledger& ledger, Shares& shares, LockTree& tree) : ledger_(ledger), shares_(shares), tree_(tree) {}

  // `holder_of` gives each its session's locks.
  void load(std::vector<WaitRow> rows, absl::FunctionRef<Holder*(SessionId)> holder_of);
  void add(WaitRow row, Holder* holder);
  void remove(Wait& wait);
  void move(Wait& wait, uint32_t position, Ticket ticket);
  // For a list that has just moved. On busy names it would otherwise seldom find them all free together.
  void reserve_if_allowed(Wait& wait);
  void excuse(Wait& wait);
  void set_insisting(Wait& wait, std::optional<Ticket> after);
  void set_doubted(Wait& wait, bool is_doubted);
  // Call it when a lock on the node or below it has ended.
  void wake_at(LockNode& node);

  // Who goes first.
  std::optional<uint32_t> first_held_up(const Asker& asker, std::span<const Key> names) const;
  static bool takes_turns(const Asker& asker, Place place);
  static bool has_wait_ahead(const Asker& asker, Place place);
  static bool is_stopped_by(const Wait& insisting, const Wait& wait);
  static bool is_stopped_anywhere_by(const Wait& insisting, const Wait& wait);  // At any of its names.
  bool is_stopped(const Wait& wait) const;
  // Of the waits that nothing holds up where they stand: the earliest for one name, or else the earliest
  // list.
  Wait* first_ready();
  bool any_ready() const { return !woken_.empty(); }  // As of the last first_ready().

  Wait* find(SessionId session) const;
  Wait* find(WaitId id) const;
  size_t size() const { return all_.size(); }
  const LockLoad& load() const { return load_.sum(); }
  static size_t names_beyond_short_list(size_t names) { return std::max(names, kShortList) - kShortList; }
  const ByArrival& by_arrival() const { return by_arrival_; }
  const std::vector<Wait*>& insisting() const { return insisting_; }
  size_t reserving_count() const;                                             // Of those.
  const absl::btree_map<Ticket, Wait*>& doubted() const { return doubted_; }  // By arrival.
  const Wait* first_to_time_out() const { return deadlines_.empty() ? nullptr : deadlines_.begin()->second; }
  // Holders that have begun to wait, or moved, since the last search for rings. Only they can close one.
  Suspects& suspects() { return suspects_; }
  uint64_t looks() const { return looks_; }  // At woken waits, so that tests can bound the work.
  void check_invariants() const;

  static constexpr size_t kShortList = 16;
  static constexpr size_t kMostReserving = 32;  // Every call is compared with each.

 private:
  Wait& insert(WaitRow row, Holder* holder);
  void time(Wait& wait);
  void stop_timing(const Wait& wait);
  void stand(Wait& wait);
  void leave_queue(Wait& wait);
  void wake(Wait& wait) { woken_.emplace(std::pair(wait.is_list(), wait.ticket), &wait); }
  bool park(Wait& wait);
  bool park_at(Wait& wait, LockNode& node);
  void unpark(Wait& wait);
  void stop_insisting(Wait& wait);
  void save(const Wait& wait) {
    ledger_.put(Table::waits, wait.id.session, static_cast<const WaitRow&>(wait));
  }

  Ledger& ledger_;
  Shares& shares_;
  LockTree& tree_;
  absl::node_hash_map<SessionId, Wait> all_;
  ByArrival by_arrival_;
  Suspects suspects_;
  absl::btree_map<std::pair<ClusterTime, Ticket>, Wait*> deadlines_;
  absl::btree_map<Ticket, Wait*> doubted_;
  absl::btree_map<std::pair<bool, Ticket>, Wait*> woken_;
  std::vector<Wait*> insisting_;        // They are kept few.
  absl::flat_hash_set<Wait*> stopped_;  // Parked behind those.
  ChargedLoad load_{shares_};
  uint64_t looks_ = 0;
};

}  // namespace larch::state
