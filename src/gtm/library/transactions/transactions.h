#pragma once

#include <optional>
#include <vector>

#include "base/planted.h"
#include "client/reads/one_instant.h"
#include "client/transaction/transaction.h"
#include "gtm/gnp/holds.h"
#include "gtm/library/process.h"
#include "gtm/library/runs/runs.h"
#include "gtm/library/transactions/checks.h"
#include "gtm/library/transactions/handlers.h"
#include "gtm/library/transactions/lost_tries.h"
#include "gtm/library/transactions/read_log.h"
#include "gtm/library/transactions/unseen_locks.h"

namespace larch::gtm {

// The process's locks, which all its connections share. The engine opens one for each region of each global
// directory, and a name that is locked through one may be freed through another.
struct Locks {
  gnp::Holds holds;
  // Of the last command, which may have names in several regions.
  uint64_t command = 0;
  std::vector<gnp::Holds::Before> grants;
  std::vector<gnp::LockName> parts;  // A long list of names comes in several frames.
  std::string error;                 // The reply that failed it.
};

// What TSTART must be able to undo: Larch's nodes and the locks. The engine itself counts
// the levels, and restores the variables and the stack. In a run, a transaction is only a level of that.
// Call it with signals postponed. A call that fails throws Error, which may be the order to restart.
class Transactions final : rewind::State {
 public:
  Transactions(Process& process, Runs& runs);

  // Hooks the commands. It must outlast the engine.
  void intercept_commands();
  // The engine also restarts and rolls back by itself. So call this before the others.
  void follow_engine() {
    if (is_open()) catch_up();
  }
  bool is_open() const { return !levels_.empty(); }

  // For those hooks. `depth` is that of M code in the C stack, or 0 for YottaDB's C API.
  void begin(uintptr_t depth, uintptr_t place, bool can_restart);
  bool commit(uintptr_t depth);  // False if the engine must restart.
  void roll_back_by_command(long level, uintptr_t depth);
  void before_restart();
  void before_wait();  // For anything but a lock, in a transaction.
  void before_waiting_again() { unseen_locks_.before_waiting_again(); }

  // Outside a transaction, these go straight to the run or the session.
  Result read(const Read& read, bool may_begin_run = false);
  Result update(Update update);
  void update_all(std::vector<Update> updates);  // In a transaction. If one fails, none stays.
  void check_right_to_write(const Key& key);     // And all below it.
  // Throws in a transaction that the engine began by itself, for a trigger on a local file.
  void check_may_update() const;

  Process& process() { return process_; }
  Runs& runs() { return runs_; }
  Locks& locks() { return locks_; }
  Result lock(const std::vector<Key>& names, const LockWait& wait);
  // The program has let go of these. Returns those that the cluster is to free now.
  std::vector<Key> on_unlock(std::vector<Key> names) {
    return (has_updates() || runs_.owes_output()) && !planted(Bug::unlock_before_commit)
               ? unseen_locks_.keep_until_commit(std::move(names))
               : names;
  }
  // Those that were held at the last TSTART, or null.
  const gnp::Holds* old_locks() const { return is_open() ? &levels_.back() : nullptr; }

  void before_exit();

 private:
  enum class Step : uint8_t { check, commit };

  // No checkpoint is taken in a transaction.
  void save() override;
  void restore() override;

  bool is_awaited() const { return is_open() && !runs_.is_open(); }
  bool has_updates() const {
    return shared_.has_writes() || (is_open() && process_.interpreter().has_changed_file());
  }
  void catch_up();
  void restart();
  void on_conflict(const Key& culprit);
  bool is_called_in(uintptr_t depth) const;
  void roll_back(size_t level);
  void undo(size_t level);
  void end_try();
  void end();
  void allow_restart();
  void before_answer();
  void take_turn();
  void take_turn_for(client::ReadSet& reads);
  void let_output_out();
  void grow_turn(const Span& next);
  Result ask(const Read& read);  // For the transaction.
  void check_reads();            // Restarts the try, unless all that it has read was true at one instant.
  bool succeeds(Step step);      // False if it met a conflict.
  Result verdict_on(Step step);
  Result unless_error(Result verdict) const;  // Either ok or a conflict.
  bool news_is_old();
  bool surroundings_are_old();
  bool renew_reads();
  void leave_turn_if_outgrown();
  void leave_turn();
  Result checked(Result result) const;

  Process& process_;
  Runs& runs_;
  Locks locks_;
  Locks locks_at_checkpoint_;
  UnseenLocks unseen_locks_{process_};
  std::vector<gnp::Holds> levels_;  // The locks at each TSTART.
  Transaction shared_;              // Its part in Larch, which has one level fewer.
  uintptr_t first_depth_ = 0;       // Of the outermost TSTART.
  Instant began_;                   // The present try.
  std::optional<Claim> claim_;      // For it, until it first needs Larch.
  bool has_turn_ = false;
  Instant remembers_until_;  // See before_answer().
  uint64_t inputs_ = 0;      // The process's, at the last call.
  Duration lock_waits_{};    // Of that, those that no turn could outlast.
  Duration last_work_{};     // The last try's time, less those.
  client::OneInstant instant_;
  Checks checks_{process_};
  Handlers handlers_{process_.interpreter()};
  bool is_starting_job_ = false;
  bool owes_check_ = false;          // It has waited long for a lock, and not read since.
  bool has_reached_commit_ = false;  // In any try, and so its claims cover what it needs.
  std::vector<Span> guessed_claim_;  // Until then.
  std::vector<Span> grown_to_;       // The globals that this try has asked to add, even in vain.
  LostTries lost_;
  std::optional<ReadLog> log_;  // If it can't be restarted.
  // The engine's counters, as they were last seen.
  uint32_t restarts_ = 0;
  uint32_t tries_ = 0;
  bool awaits_local_commit_ = false;
};

}  // namespace larch::gtm
