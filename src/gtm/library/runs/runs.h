#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <set>

#include "base/planted.h"
#include "client/runs/run.h"
#include "gtm/library/host.h"
#include "gtm/library/process.h"
#include "gtm/library/rewind/rewind.h"
#include "gtm/library/runs/drill.h"
#include "gtm/library/runs/early_reads.h"
#include "gtm/library/runs/held_output.h"
#include "gtm/library/runs/ledger.h"
#include "gtm/library/runs/lock_waits.h"
#include "gtm/library/runs/locks_in_advance.h"
#include "gtm/library/runs/lulls.h"
#include "gtm/library/runs/quiet_counters.h"
#include "gtm/library/runs/tally.h"

namespace larch::gtm {

// Lets the program go on past its writes and locks without waiting, and commits each such run as one
// transaction. If that is refused, the process is rewound. Output waits in the run, and leaves after its
// commit. The process may die in between, so only its scratch nodes may follow output in one run.
// Outside a run, each call is awaited. Call it with signals postponed.
class Runs final : rewind::Owner, Speculation {
 public:
  // No frame may own memory at a checkpoint or a rewind. So a call that needs either throws this, which
  // leaves to the library's edge. That calls at_edge(), and then does its work again from the start.
  struct Leave {};

  explicit Runs(Process& process) : process_(process) {}
  void enable(std::function<bool()> is_in_transaction);               // If the process can be rewound.
  void intercept_commands(const std::function<bool()>& holds_locks);  // After all else.
  void intercept_output();                                            // Ahead of its barrier.

  // For those hooks.
  void before_lock_names();
  void before_lock();  // Or an unlock. It may take a checkpoint. Then call count_call().
  void count_call();
  void before_lock_again();                            // Its next attempt. It may take a checkpoint too.
  void count_lock_again();                             // All that is left of that, after after_rewind().
  void on_jump();                                      // Out of any command.
  bool holds(int descriptor, std::string_view bytes);  // If not, the engine writes them.
  void after_rewind();  // All that is left of the call that took the checkpoint.
  void at_edge() {
    if (owed_ != Owed::nothing) pay();
  }

  bool is_open() const { return mode_ == Mode::trying; }
  Run& run() { return run_; }        // For its levels.
  void cut(std::string_view cause);  // Ends the run here, if there is one.

  Result read(const Read& read, bool may_begin);  // Only then does it throw Leave outside a run.
  std::optional<client::Memo::Answer> recall(const Read& read);  // A quicker way, for most repeats in a run.
  Result update(Update update);
  // Outside a transaction. Sets it only if it still has the old value, taking none for "". Else it gives the
  // value that it has. A failure throws Error.
  std::optional<std::string> replace(const Set& set, std::string_view old);
  // Each is false or none unless a run has taken the call. Then none is open. `retry`: at the next attempt.
  std::optional<Status> lock(const std::vector<Key>& names, Duration timeout);
  bool unlock(const std::vector<Key>& names);
  // Whether this is the LOCK that waited for the run's berth.
  bool is_berths_own_lock() const { return !waits_.berth().empty() && is_first_call(); }
  LockWaits& lock_waits() { return waits_; }      // For a lock call that no run has taken.
  void give_back(const std::vector<Key>& names);  // As Process::give_back. It throws nothing.

  // Begins a run if it can. These two need that first, before their caller changes anything.
  void want(bool is_scratch);
  Result merge(Merge merge);
  Result apply(Atomic group);  // Of sets.

  // A transaction that can be no part of a run is *guarded*: its calls are awaited, but it has a checkpoint
  // until its first barrier. So a conflict can still be hidden.
  // If it can't restart, a conflict after a barrier is an error. So some of its output is held back.
  // A run holds none of a transaction's, since it could neither show nor drop that if its outcome were
  // unknown.
  void before_transaction(bool can_restart);
  void note_time_limit();                   // As its TSTART is about to read it.
  void after_transaction();                 // Of a run.
  void after_rollback() { order_input(); }  // The same.
  void end_guard();
  bool is_guarding() const { return mode_ == Mode::guarding; }
  // Whether it holds output, which the commit may record as sent. So the guard must end first.
  bool owes_output() const { return !output_.empty() && !planted(Bug::transaction_passes_output); }
  bool find_device_gone() { return output_.find_device_gone(); }  // Of that output. If not, end the guard.
  bool has_met_write() const { return has_met_write_; }  // Whether that is why the last try was lost.
  void lose_guarded(const Key& culprit);                 // Undo the transaction, and then throw Leave.

 private:
  enum class Mode : uint8_t { idle, trying, guarding };
  // What is to be done at the edge. The last four rewind first.
  enum class Owed : uint8_t { nothing, run, guard, next_try, same_try, awaiting, guarded_try };

  struct Source final : RunSource {
    explicit Source(Runs& of) : runs(of), process(of.process_) {}
    std::optional<Result> try_read(const Read& read) override;
    Result read(const Read& read) override { return read_at(read, runs.when_to_read()); }
    bool lacks_last_run(const Read& read) override;
    Result read_before_last_run(const Read& read) override;
    Result read_at(const Read& read, Process::When when);
    LogPoint restamp(const Provenance& provenance) override { return process.restamp()(provenance); }
    bool has_reached_floor() override { return process.has_reached_floor(); }
    Key edge_of(const Query& query) override { return process.edge_of(query); }
    bool shows_warnings() override { return false; }
    Instant now() override { return BootClock::now(); }
    Duration wall_clock() override { return gtm::wall_clock(); }
    bool is_busy(const Key& counter) override { return process.is_busy(counter); }
    uint32_t grain() override { return process.grain(); }
    Duration quickest_trip() override { return process.quickest_trip(); }
    Duration computed() override { return processor_time() - runs.try_.computed_before; }
    Instant stamped_at() override { return process.stamped_at(); }
    void sleep(Duration span) override { sleep_for(span); }

    Runs& runs;
    Process& process;
  };

  struct Try {
    size_t calls = 0;    // Of those that would begin a run.
    size_t answers = 0;  // That the program has had, to any call.
    size_t transactions = 0;
    size_t lock_commands = 0;
    Instant transaction_began;
    Instant began;
    Duration computed_before{};  // The processor's time by then.
    Duration excused{};          // Of the time since.
    Duration transaction_waited{};
    Instant timeout_at_transaction;  // When $ZTIMEOUT was then to ring.
    bool is_alone = false;           // Nothing came before the last transaction.
    std::string_view overdue;        // Why it would have been cut, but for a transaction.
    bool has_changed = false;        // A node, or a lock from before it.
    std::set<Key> kept;              // The names that it has locked, and not unlocked.
    std::vector<Key> outer;          // Of the last transaction's first LOCK that would have waited.
    Duration shortest_timeout = Duration::max();  // Of all its LOCKs that would have.
    std::vector<Key> only_tried;                  // By its LOCKs that would not.
    bool has_locked = false;
    bool frees_brief_lock = false;
    bool has_acted = false;  // It has written, locked or unlocked.
  };

  void must_settle(rewind::Cause cause, std::string_view what) override;
  bool allows_clock(bool is_input_shut_out) override;
  void after_barrier() override;
  void on_input() override;
  void after_clock(int64_t second) override;
  Floor::Follow should_follow() override;
  void before_awaited_call() override;
  std::optional<Result> refusal_of_write() override;
  void while_waiting() override;

  bool is_enabled() const { return process_.settings().runs; }
  bool should_begin();
  bool pays();
  bool can_checkpoint(int held_signal = 0);
  void want_even_if_unpaid();
  bool has_output() const { return is_open() && !output_.empty(); }
  bool join_run(int descriptor, std::string_view bytes);
  void let_output_out();
  bool makes_way_for_output();
  void let_output_out_before_lock();
  void pay();
  void begin(Mode mode);
  void begin_try();
  void become_idle();
  void after_call();
  void after_spared_wait();
  void set_deadline();
  bool excuse_idleness();
  void order_input();
  bool is_free() const { return (try_.kept.empty() || has_output()) && !is_in_transaction_(); }
  Instant lull() const;

  // In runs_source.cpp.
  Process::When when_to_read() { return is_open() ? early_.when() : Process::When::at_floor; }
  bool early_reads_stand(std::string_view cause);

  Result read_uncached(const Read& read, bool may_begin);
  Result read_in_run(const Read& read);
  Run::Look look_at(const Lock& lock);
  std::optional<Result> write_in_run(const Update& update);  // None if no run is open, or it has had to end.
  Result increment(Increment increment);
  std::optional<Result> end(std::string_view cause, std::optional<Increment> last = {});
  std::optional<Result> exchange(std::vector<larch::Call> calls);
  void lose(Owed then, Tally::Outcome outcome, std::string_view cause, const Key& culprit = {});
  bool holds_signals();
  void await_screen(const Process::Condition& is_paused);
  void keep_guard_if_able();
  bool can_put_off(rewind::Cause cause);
  bool must_end_before_names(rewind::Cause cause) const;
  void stop_before_transaction(std::string_view cause, bool may_run_alone, const Key& culprit = {});
  bool is_first_call() const { return try_.answers == 0 && try_.calls == 1 && try_.transactions == 0; }
  void check_failure();
  void fall_back(size_t calls, std::string_view cause, const Key& culprit = {});
  void send(std::vector<larch::Call> calls);
  Process::Condition in_outage();

  Process& process_;
  Tally tally_{process_};
  Source source_{*this};
  Run run_{source_};
  Drill drill_;
  QuietCounters counters_;
  Ledger ledger_;
  EarlyReads early_{process_, run_, ledger_, tally_};
  Lulls lulls_;
  HeldOutput output_;
  LocksInAdvance advance_{process_};
  LockWaits waits_{process_};
  std::function<bool()> is_in_transaction_;

  Mode mode_ = Mode::idle;
  Owed owed_ = Owed::nothing;
  Try try_;
  bool holds_output_ = false;
  // It has really taken a lock since its last input, which a run would have taken and freed in one instant.
  std::atomic<bool> has_brief_lock_ = false;
  bool has_met_write_ = false;
  bool follows_run_ = false;        // No call has been awaited since.
  Instant interrupted_ = kNever;    // First since the checkpoint.
  Duration longest_transaction_{};  // $ZMAXTPTIME
  Instant deadline_ = kNever;
  size_t cut_before_ = 0;          // The transaction, from 1, that an earlier try could not get through.
  bool may_run_alone_ = false;     // If not, it is awaited.
  size_t cut_before_names_ = 0;    // The lock command, from 1, among whose names an earlier try had to end.
  bool owes_lock_a_run_ = false;   // It began with none, as the repeat that it turned out not to be.
  bool has_lock_waited_ = false;   // The one whose next attempt began this run. So its timeout is running.
  std::optional<Ticket> claim_;    // For the next try.
  size_t awaited_ = 0;             // How many more calls are to begin no run.
  size_t fallbacks_ = 0;           // Since a run last applied.
  std::optional<Result> failure_;  // Of a run that has been rewound. The next call gets it.
};

}  // namespace larch::gtm
