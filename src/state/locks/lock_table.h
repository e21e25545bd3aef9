#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "state/ledger.h"
#include "state/locks/abandoned_locks.h"
#include "state/locks/freed_holds.h"
#include "state/locks/lock_index.h"
#include "state/locks/lock_watches.h"

namespace larch::state {

// A session with more has no heirs, and with no more its unlock-all leaves nothing to be removed later.
inline constexpr size_t kMostHoldsWithHeirs = 16;

// A lock that a client has granted itself must not be refused for a full table, so it may go an eighth
// beyond.
enum class Limits { usual, stretched };

struct Grant {
  SessionId session;
  Result result;
};

// Decides who gets which lock; docs/locks.md has the rules.
// Each wait watches one thing that is in its way, by preference the wait just ahead of it, and is looked at
// again only when that goes. So handing over a lock costs the same however long its queue is. See Watches.
class LockTable {
 public:
  LockTable(const Options& options, Ledger& ledger, const Rows& rows);

  // After any of these, call next_grant() until it has no more.
  // Takes a checked request. None: it waits. `retry`: freed holds must be removed first, or
  // other calls have searched too much.
  std::optional<Result> lock(SessionId session, Lock request, ClusterTime now, Limits limits = Limits::usual);
  // For a request that locks at its instant. Ask for each of its locks before any step of it is taken, and
  // say whether one of its unlocks comes earlier. True: it can be granted now, in turn and with no warning.
  bool can_grant(SessionId session, const Lock& request, bool /*after_unlock*/) const {
    return is_sure(session, request, /*after_unlock_all=*/true);
  }
  Fence take(SessionId session, Lock request, ClusterTime now) {
    return {lock(session, std::move(request), now, Limits::stretched).value().number};
  }
  void unlock(SessionId session, const Unlock& request);
  void unlock_all(SessionId session, Freeing why = Freeing::unlocked);  // And drops its wait.
  void drop_wait(SessionId session);
  // The session's caller never saw that its last grant followed an expiry.
  void pass_on_warning(SessionId session) { abandoned_.pass_on(session); }
  void restore_warning(SessionId session, const std::vector<Key>& names);
  void begin_format_5();
  void begin_entry() { work_left_in_entry_ = options_.freeing_per_entry; }
  void remove_freed_holds(ClusterTime elapsed);

  // The last leader may have told heirs that they have their locks, and lost the unlocks that say so.
  void begin_term();
  // Its client has asked again, so it was told nothing.
  void confirm_wait(SessionId session);
  // Whether another session holds a conflicting lock, or any awaits an overlapping one.
  bool is_contended(SessionId session, const Lock& request) const;
  // Whether it will be granted at once and with no warning, whatever comes first, so long as that asks for no
  // conflicting lock, and for none in this session. See kBytesAheadOfSureLock.
  bool is_sure(SessionId session, const Lock& request, bool after_unlock_all) const;
  bool is_full_with_freed_holds() const;  // So it will have more room soon.
  bool can_grant_early(const Wait& heir) const;
  void use_fences_through(Fence fence);
  Fence last_fence() const { return counters_.last_fence; }
  // The sessions whose locks' heirs may have changed since the last call.
  std::vector<SessionId> take_touched();

  // Grants the earliest wait that nothing is in the way of.
  std::optional<Grant> next_grant(ClusterTime now);

  static Result timed_out();
  std::optional<SessionId> overdue_waiter(ClusterTime now);
  std::optional<ClusterTime> next_deadline() const;
  std::optional<ClusterTime> oldest_hold() const;
  const LockIndex& index() const { return index_; }  // It includes the freed holds.
  const FreedHolds& freed() const { return freed_; }
  size_t hold_count() const { return index_.hold_count() - freed_.hold_count(); }
  size_t hold_count_of(SessionId session) const {
    return freed_.contains(session) ? 0 : index_.holds_of(session).size();
  }
  uint64_t work_done() const { return index_.steps() + index_.looks() + abandoned_.looks(); }
  void check_invariants() const;

 private:
  struct Counters {
    Ticket last_ticket;
    Fence last_fence;
    LARCH_FIELDS(last_ticket, last_fence)
  };

  std::optional<Result> exceeded_limit(const Wait& wait, Limits limits = Limits::usual) const;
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
  void touch_holder_of(const Wait& wait);

  const Options& options_;
  Ledger& ledger_;
  Counters counters_;
  ClusterTime searches_paid_until_;
  LockIndex index_;
  ExpiredHolds expired_;
  AbandonedLocks abandoned_;
  FreedHolds freed_;
  FreedHolds::Work work_left_in_entry_ = 0;
  Watches watches_{index_};
  absl::btree_map<std::pair<ClusterTime, Ticket>, SessionId> deadlines_;
  std::vector<SessionId> touched_;
};

}  // namespace larch::state
