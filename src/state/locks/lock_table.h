#pragma once

#include <optional>
#include <vector>

#include "state/locks/berths.h"
#include "state/locks/holds.h"
#include "state/locks/lock_tree.h"
#include "state/locks/locks.h"
#include "state/locks/waits.h"

namespace larch::state {

// A session with more has no heirs, and with no more its unlock-all or close leaves nothing to be removed
// later.
inline constexpr size_t kMostHoldsWithHeirs = 16;

// Decides who gets which lock. A call's work is in proportion to the length of its names. Whatever needs a
// longer search is left to the Referee, whose rulings come through the log.
class LockTable final : public Locks {
 public:
  LockTable(const Options& options, Ledger& ledger, Shares& shares, LockRows rows);

  std::optional<Result> lock(SessionId session, Lock request, ClusterTime now, Limits limits) override;
  void unlock(SessionId session, const Unlock& request) override;
  void unlock_all(SessionId session, Freeing why) override;
  void drop_wait(SessionId session) override;
  void restore_warning(SessionId session, const std::vector<Key>& names) override;
  void begin_entry(ClusterTime elapsed) override;
  void remove_freed_holds(ClusterTime elapsed) override;
  std::optional<Grant> next_grant(ClusterTime now) override;
  void begin_term() override;
  void confirm_wait(SessionId session) override;
  void use_fences_through(Fence fence) override;
  void save() override;
  std::optional<SessionId> overdue_waiter(ClusterTime now) override;
  bool is_contended(SessionId session, const Lock& request) const override;
  Fence last_fence() const override { return counters_.last_fence; }
  LockCounts counts() const override;
  size_t hold_count_of(SessionId session) const override;
  bool is_waiting(SessionId session) const override { return waits_.find(session) != nullptr; }
  bool has_berth(SessionId session) const override { return berths_.of(session) != nullptr; }
  void check_invariants() const override;
  LockTable* table() override { return this; }

  // For a request that locks at its instant. Ask for each of its locks before any step of it is taken. True:
  // it can be granted now, in turn and with no warning that it is to hear.
  struct Step {
    bool after_unlock = false;  // One of its own.
    bool is_brief = false;
    bool leaves_warnings = false;
  };
  bool can_grant(SessionId session, const Lock& request, Step step) const;
  bool would_wait(SessionId session, const Lock& request) const;  // As a call of its own.
  Fence take(SessionId session, Lock request, ClusterTime now);
  void end_berth(SessionId session) { berths_.end(session); }
  // Whether it will be granted at once and with no warning, whatever comes first, so long as that asks for no
  // conflicting lock, and for none in this session. See kBytesAheadOfSureLock.
  bool is_sure(SessionId session, const Lock& request) const;
  // Of these names, the first that none of the session's exclusive locks covers.
  const Key* first_uncovered(SessionId session, const std::vector<Key>& names) const;
  // True if that wait must now fail as a deadlock.
  bool follow(const Ruling& ruling);

  // The wait for just this name that one unlock of the hold must grant. No other call can pass it.
  Wait* heir_to(const Stake& hold) const;
  // The sessions whose locks' heirs may have changed since the last call.
  std::vector<SessionId> take_touched();
  void touch(SessionId session);  // Its lease is shorter, whether it is a holder or an heir.
  // The berths that were granted since the last call, in order, each with its first name.
  std::vector<std::pair<SessionId, Key>> take_new_berths() { return std::exchange(new_berths_, {}); }
  const LockTree& tree() const { return tree_; }
  const Holds& holds() const { return holds_; }
  Waits& waits() { return waits_; }

 private:
  std::optional<Result> exceeded_limit(SessionId session, const Lock& request, Limits limits) const;
  bool warns(const Lock& request) const;
  Result grant(SessionId session, LockMode mode, const std::vector<Key>& names, ClusterTime now,
               bool is_told);
  Grant grant(Wait& wait, ClusterTime now);
  Result grant_berth(SessionId session, BerthRow berth);
  LockLoad load() const;
  void hand_over(const Stake& hold);  // Which is about to end.
  void touch_holder_of(const Wait& wait);

  const Options& options_;
  Ledger& ledger_;
  const Shares& shares_;
  LockCounters counters_;
  LockCounters saved_counters_;
  LockTree tree_;
  Waits waits_;
  Holds holds_;
  Berths berths_;
  size_t freeing_left_ = 0;  // The work that this entry may still do.
  size_t work_left_for_waits_ = 0;
  size_t work_left_for_lists_ = 0;
  std::vector<WaitId> heirs_due_;
  std::vector<SessionId> touched_;
  std::vector<std::pair<SessionId, Key>> new_berths_;
};

}  // namespace larch::state
