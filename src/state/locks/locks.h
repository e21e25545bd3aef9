#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "state/ledger.h"
#include "state/locks/lock_rows.h"
#include "state/sessions/shares.h"

namespace larch::state {

class LockTable;

// A lock that a client has granted itself must not be refused for a full table, so it may go an eighth
// beyond.
enum class Limits { usual, stretched };

struct Grant {
  SessionId session;
  Result result;
};

struct LockCounts {
  size_t holds = 0;
  size_t ended_holds = 0;  // Still to be removed.
  size_t waits = 0;
  std::optional<ClusterTime> oldest_hold;
  std::optional<ClusterTime> next_deadline;
  bool has_work_left = false;  // For the next entries.
  size_t percent_full = 0;     // By the nearest of its limits.
};

// What log entries do to locks. LockTable has today's rules, and state/frozen/locks those of formats 1 to 5.
class Locks {
 public:
  static std::unique_ptr<Locks> load(const Options& options, Ledger& ledger, Shares& shares,
                                     const Rows& rows);
  // Raises the ledger's format, and replaces the rules if that format has others.
  static void raise_format(std::unique_ptr<Locks>& locks, const Options& options, Ledger& ledger,
                           Shares& shares, uint32_t to);
  static Result timed_out();
  virtual ~Locks() = default;

  // After any of these, call next_grant() until it has no more.
  // Takes a checked request. None: it waits.
  virtual std::optional<Result> lock(SessionId session, Lock request, ClusterTime now, Limits limits) = 0;
  virtual void unlock(SessionId session, const Unlock& request) = 0;
  virtual void unlock_all(SessionId session, Freeing why) = 0;  // And drops its wait.
  virtual void drop_wait(SessionId session) = 0;
  // The session's program never saw the warning on those names.
  virtual void restore_warning(SessionId session, const std::vector<Key>& names) = 0;
  virtual void begin_entry(ClusterTime elapsed) = 0;
  virtual void remove_freed_holds(ClusterTime elapsed) = 0;
  virtual std::optional<Grant> next_grant(ClusterTime now) = 0;

  // The last leader may have told heirs that they have their locks, and lost the unlocks that say so.
  virtual void begin_term() = 0;
  // Its client has asked again, so it was told nothing.
  virtual void confirm_wait(SessionId session) = 0;
  virtual void use_fences_through(Fence fence) = 0;
  virtual void save() {}  // Before the ledger is written.
  virtual std::optional<SessionId> overdue_waiter(ClusterTime now) = 0;

  // Whether another session holds a conflicting lock, or any awaits an overlapping one.
  virtual bool is_contended(SessionId session, const Lock& request) const = 0;
  virtual Fence last_fence() const = 0;
  virtual LockCounts counts() const = 0;
  virtual size_t hold_count_of(SessionId session) const = 0;
  virtual bool is_waiting(SessionId session) const = 0;
  virtual bool has_berth(SessionId /*session*/) const { return false; }
  virtual void check_invariants() const = 0;

  // Only the old rules have these.
  virtual void pass_on_warning(SessionId /*session*/) {}
  virtual bool puts_off_batches() const { return false; }  // Those that take locks.

  // For all that only a leader asks or logs. None before format 6, which its first entry brings.
  virtual LockTable* table() { return nullptr; }
};

}  // namespace larch::state
