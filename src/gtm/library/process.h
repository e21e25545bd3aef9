#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string_view>

#include "client/client.h"
#include "gtm/library/engine/interpreter.h"
#include "gtm/library/floor.h"

namespace larch::gtm {

struct LockWait {
  std::function<bool()> has_timed_out;
  std::function<bool()> must_yield = [] { return false; };  // The caller will ask again.
  // About when it times out. The cluster is told, since this process may be unable to cancel it by then.
  Instant deadline = kNever;
  bool ends_at_deadlock = false;  // If not, it asks again for a while.

  static LockWait until(Instant deadline) {
    return {.has_timed_out = [deadline] { return BootClock::now() >= deadline; }, .deadline = deadline};
  }
};

// Whatever lets the program go on ahead of the cluster.
class Speculation {
 public:
  virtual void before_awaited_call() = 0;  // Of those that change something. It may throw.
  virtual void while_waiting() = 0;        // Before postponed handlers are run.
  // After the first of those, if the call writes. A failure is its result.
  virtual std::optional<Result> refusal_of_write() = 0;
  virtual Floor::Follow should_follow() = 0;

 protected:
  ~Speculation() = default;
};

// This M process: its one session, and what the engine is in the middle of. It is never destroyed, since the
// engine uses it until the very end. Except for the questions about the engine, call it with signals
// postponed.
class Process {
 public:
  using Condition = std::function<bool()>;
  enum class When : uint8_t { at_floor, early, before_own_writes };  // Only a run may read early.

  Process(const Interpreter& interpreter, Settings settings)
      : interpreter_(interpreter), settings_(std::move(settings)) {}

  const Interpreter& interpreter() const { return interpreter_; }
  const Engine& engine() const { return interpreter_.engine(); }
  const Settings& settings() const { return settings_; }
  void cancel_lock_timer() const { engine().cancel_timer(settings_.layout.lock_timer); }
  bool has_own_job(const Key& key) const;  // Whether one of its subscripts is $JOB.
  bool is_scratch(const Key& key) const;   // And it is in ^TMP or ^UTILITY.
  // A failure if there is a transaction, for what can be no part of one.
  std::optional<Result> refusal_in_transaction() const;

  // A forked child has no session, and must leave its parent's alone. One that was forked before there was
  // any is a process like another.
  bool is_forked() const { return forked_; }
  void on_fork() { forked_ = session_.has_value(); }
  bool is_exiting() const { return exiting_; }
  void on_exit() { exiting_ = true; }

  Session& session();  // Opened at first use. It waits for the outcome of any abandoned lock call.
  Session& unsettled_session() { return session_ ? *session_ : session(); }  // This never waits.
  const Client& client() const { return *client_; }                          // Once there is a session.
  SessionState state() { return unsettled_session().state(); }
  // In an outage, Ctrl-C and $ZTIMEOUT end either as `cancelled`.
  Result read(const Read& read);
  Result read(const Read& read, const Condition& gives_up, When when = When::at_floor);
  std::optional<Result> try_read(const Read& read, When when = When::at_floor);  // Never waits.
  Floor& floor() { return floor_; }
  bool would_read_early();  // These four are as in Floor.
  bool has_reached_floor();
  void ask_early() { floor_.ask_early(*session_); }
  void begin_instant();
  uint64_t inputs();  // It changes whenever the program has had one that the library can see.
  bool sees_inputs() const;
  // A copy often comes with an answer. This gives that copy's own, which is cheaper to check.
  Result prefer_copy(const Read& read, Result answer, When when = When::at_floor);
  Result read_page(Walk& walk);
  Result execute(Command command);
  // Sends them back to back, and gives the last one's result.
  Result execute_all(std::vector<Command> commands);
  // The same for any calls. If it gives up, they go on, and later ones wait for them.
  std::optional<Result> exchange(std::vector<larch::Call> calls, const Condition& gives_up = {});
  Ticket start(larch::Call call) { return session_->start(std::move(call)); }
  void send(larch::Call call) { abandon(start(std::move(call))); }       // Nobody wants its result.
  void keep_turn_until(Instant end) { session_->keep_turn_until(end); }  // It never waits.
  // For a transaction's requests.
  auto restamp() {
    return [this](const Provenance& provenance) {
      return floor_.vouches_for(provenance.copy) ? session_->restamp(provenance) : LogPoint{};
    };
  }
  // Waits until the lock is granted or the wait is over, and then ends as `lock_timeout`. Ctrl-C and
  // $ZTIMEOUT end it as `cancelled`, and so does a need to yield in an outage. A grant that comes after that
  // is given back. A timeout waits for the cluster's word.
  Result lock(Lock request, const LockWait& wait);
  // For a handler that runs in that wait, and is about to block. Nobody is kept waiting for a process that
  // can't use its grant, so the call is taken back, and made again after the handler.
  bool is_asking_for_lock() const { return asking_.has_value(); }
  void withdraw_lock();
  // As lock(), for names that it has already.
  Result confirm_locks(const LockWait& wait);
  void check_holds(const std::vector<Key>& names) const;  // Which M has, outside any run.
  // For the grant that it is about to give back: see that the next holder is warned of a dead one.
  void pass_on_warning();
  // Unlocks, and in an outage returns before that is done. It fails only once the session has ended.
  void give_back(const std::vector<Key>& names);
  void give_back_berth(Key name) { abandon(session_->give_back({{std::move(name)}})); }  // It never waits.
  // Lets the engine's signal handlers run while it waits, and calls `meanwhile` after them.
  Result await(Ticket ticket, const std::function<void()>& meanwhile = {});
  // Every wait sleeps, so its conditions must read the clock by this. If that has yet to come, they are asked
  // again then.
  bool has_come(Instant time);
  std::optional<Result> await_turn(Ticket& claim, const Condition& gives_up);

  void count(wire::RunCount count) {
    if (session_ && !forked_) session_->count(std::move(count));
  }
  bool is_limited() const { return session_ && !forked_ && session_->is_limited(); }
  // Whether the agent's rights will most likely refuse it.
  bool foresees_refusal(const auto& command) const {
    return is_limited() && session_->foresees_refusal(command);
  }
  Key edge_of(const Query& query) const { return is_limited() ? session_->edge_of(query) : Key{}; }
  bool is_busy(const Key& counter) const { return session_->is_busy(counter); }
  uint32_t grain() const { return session_->grain(); }
  Duration quickest_trip() const { return session_->quickest_trip(); }
  Instant stamped_at() const { return session_->stamped_at(); }
  Duration in_recalls() const { return session_ && !forked_ ? session_->in_recalls() : Duration(); }
  void note_routine_if_due() {
    if (session_ && session_->wants_routine()) note_routine();
  }
  void set_speculation(Speculation& speculation) { speculation_ = &speculation; }
  bool has_lasting_session() const;  // It is live or in doubt.
  // Whether the session is live, and has no call unanswered after a short wait.
  bool is_ready();

  void keep_until_close(Key name) { kept_until_close_ = std::move(name); }  // A lock that it has.
  void free_locks_at_exit();  // All but that one. If it can't, it closes.
  // Frees every lock, unless the cluster takes too long to answer. No handler runs meanwhile.
  void close();

 private:
  struct LockCall {
    Ticket ticket;
    Unlock undo;
  };

  static constexpr Duration kLongestWait = 100ms;
  // In an outage, a lock call that is to end waits this long for its outcome.
  static constexpr Duration kLongestCancel = 1s;

  static Result interrupted();
  void before_awaited_call() {
    if (speculation_ != nullptr) speculation_->before_awaited_call();
  }
  std::optional<Result> refusal_of(const Command& command);
  Instant end_of_goodbye();
  void note_routine();
  bool must_stop_waiting() const;
  Condition ends_read();
  bool is_in_outage();
  Condition ends_lock(Condition is_over);
  Condition breaks_off(const LockWait& wait);
  void abandon(Ticket ticket);
  bool settle(const Condition& gives_up);
  void renew_floor();
  bool renew_floor_if_due();
  Instant before_request();  // Returns the time.
  client::Floor floor_for(const Read& read, When when) const;
  std::optional<Result> read_copy(const Read& read, When when);
  Result ask(const Read& read, const Condition& gives_up, When when);
  std::optional<Result> await_until(Ticket& ticket, const Condition& gives_up,
                                    std::optional<std::vector<Span>> written = {});
  // The caller must give it to the floor.
  std::optional<Result> await_result(Ticket& ticket, const Condition& gives_up, bool is_slow = false);
  // The client's thread then sends it, and its answer ends any doze.
  static void watch(Ticket& ticket);

  const Interpreter& interpreter_;
  const Settings settings_;
  Speculation* speculation_ = nullptr;
  std::optional<Client> client_;
  std::optional<Session> session_;
  Floor floor_;
  std::optional<LockCall> asking_;
  std::list<Ticket> abandoned_;     // Lock calls and their unlocks, for which the program didn't wait.
  Instant doubted_since_ = kNever;  // Its lease, with no answer since.
  Instant goodbye_ends_ = kNever;
  Instant next_look_;  // Of the present wait.
  uintptr_t noted_routine_ = 0;
  bool forked_ = false;
  bool exiting_ = false;
  bool has_freed_locks_ = false;
  bool closed_ = false;
  Key kept_until_close_;
  mutable std::string own_job_;  // As a part of a key.
};

// Gives a notice, in the form of GT.M's own messages.
void tell_user(std::string_view code, std::string_view text);
// The same, and then the process ends at once.
[[noreturn]] void give_up(std::string_view code, std::string_view text);

}  // namespace larch::gtm
