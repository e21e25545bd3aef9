#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "state/frozen/locks/abandoned_locks.h"
#include "state/frozen/locks/freed_holds.h"
#include "state/frozen/locks/lock_index.h"
#include "state/frozen/locks/lock_watches.h"
#include "state/ledger.h"
#include "state/locks/locks.h"

namespace larch::state::old {

// The rules of formats 1 to 5, for replaying their entries. NOTHING IN THIS FOLDER MAY CHANGE what it does:
// in format 5 even the number of steps that a search takes is replicated state. Each wait watches one thing
// that is in its way, and is looked at again only when that goes. See Watches.
class LockTable final : public Locks {
 public:
  LockTable(const Options& options, Ledger& ledger, const Rows& rows);

  // `retry`: freed holds must be removed first, or other calls have searched too much.
  std::optional<Result> lock(SessionId session, Lock request, ClusterTime now, Limits limits) override;
  void unlock(SessionId session, const Unlock& request) override;
  void unlock_all(SessionId session, Freeing why) override;
  void drop_wait(SessionId session) override;
  void pass_on_warning(SessionId session) override { abandoned_.pass_on(session); }
  void restore_warning(SessionId session, const std::vector<Key>& names) override;
  void begin_entry(ClusterTime /*elapsed*/) override { work_left_in_entry_ = options_.freeing_per_entry; }
  void remove_freed_holds(ClusterTime elapsed) override;
  std::optional<Grant> next_grant(ClusterTime now) override;
  void begin_term() override;
  void confirm_wait(SessionId session) override;
  void use_fences_through(Fence fence) override;
  std::optional<SessionId> overdue_waiter(ClusterTime now) override;
  bool is_contended(SessionId session, const Lock& request) const override;
  bool puts_off_batches() const override;
  Fence last_fence() const override { return counters_.last_fence; }
  LockCounts counts() const override;
  size_t hold_count_of(SessionId session) const override {
    return freed_.contains(session) ? 0 : index_.holds_of(session).size();
  }
  bool is_waiting(SessionId session) const override { return index_.find_wait(session) != nullptr; }
  void check_invariants() const override;

  void begin_format_5();
  // Erases the rows that format 6 doesn't have, and says what takes their place. Nothing may be called after
  // it.
  LockRows hand_over();

 private:
  std::optional<Result> exceeded_limit(const Wait& wait, Limits limits) const;
  void overlook(SessionId session, Freeing why);
  std::optional<Obstacle> anything_in_the_way(Wait& wait) const;
  bool may_pass_waiters(const Wait& wait) const;
  std::optional<Result> pass_own_waiters(Wait& wait, bool may_search, ClusterTime now);
  std::optional<Result> refusal_to_yield(const Wait& wait, bool may_search, ClusterTime now);
  void charge_search(uint64_t steps, ClusterTime now);
  void untangle_queues(Wait& wait);
  Result grant(const Wait& wait, ClusterTime now);
  void release(Hold& hold, Freeing why);
  Wait& enqueue(Wait wait);
  void doubt(Wait& wait);

  const Options& options_;
  Ledger& ledger_;
  LockCounters counters_;
  ClusterTime searches_paid_until_;
  LockIndex index_;
  ExpiredHolds expired_;
  AbandonedLocks abandoned_;
  FreedHolds freed_;
  FreedHolds::Work work_left_in_entry_ = 0;
  Watches watches_{index_};
  absl::btree_map<std::pair<ClusterTime, Ticket>, SessionId> deadlines_;
};

}  // namespace larch::state::old
