#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "client/client.h"
#include "gtm/library/interpreter.h"

namespace larch::gtm {

// This M process: its one session, and what the engine is in the middle of. It is never destroyed, since the
// engine uses it until the very end. Except for the questions about the engine, call it with signals
// postponed.
class Process {
 public:
  Process(const Interpreter& interpreter, Settings settings)
      : interpreter_(interpreter), settings_(std::move(settings)) {}

  const Interpreter& interpreter() const { return interpreter_; }
  const Engine& engine() const { return interpreter_.engine(); }
  const Settings& settings() const { return settings_; }
  void cancel_lock_timer() const { engine().cancel_timer(settings_.layout.lock_timer); }
  // A failure if an update or a lock must be refused now.
  std::optional<Result> refusal_in_transaction() const;

  // A forked child has no session, and must leave its parent's alone. One that was forked before there was
  // any is a process like another.
  bool is_forked() const { return forked_; }
  void on_fork() { forked_ = session_.has_value(); }
  bool is_exiting() const { return exiting_; }
  void on_exit() { exiting_ = true; }

  Session& session();  // Opened at first use.
  Result read(const Read& read);
  Result execute(Command command, const std::function<void()>& meanwhile = {});
  // Waits until the lock is granted or `has_timed_out`, and then ends as `lock_timeout`. Ctrl-C and
  // $ZTIMEOUT end it as `cancelled`.
  Result lock(std::vector<Key> names, LockMode mode, const std::function<bool()>& has_timed_out);
  // Lets the engine's signal handlers run while it waits, and calls `meanwhile` after them.
  // Once it has lasted for `may_cancel`, Ctrl-C and $ZTIMEOUT end the wait as `cancelled`. That is for reads
  // alone.
  Result await(Ticket ticket, const std::function<void()>& meanwhile = {},
               Duration may_cancel = Duration::max());

  bool is_deferring() const { return deferring_; }
  void stop_deferring(std::string_view reason);
  // Returns once every deferred write is on two disks, and ends the process if one never will be. It may be
  // called from anywhere in the engine.
  void barrier() {
    if (may_have_deferred_ && !forked_) await_deferred();
  }
  // The file of the local globals, if it is this process's alone.
  const std::filesystem::path& private_scratch() const { return private_scratch_; }
  void use_private_scratch(pid_t job);

  // Frees every lock, unless the cluster takes too long to answer.
  void close();

 private:
  bool must_stop_waiting() const;
  void await_deferred();

  const Interpreter& interpreter_;
  const Settings settings_;
  std::optional<Session> session_;
  std::optional<Session> deferring_session_;
  std::filesystem::path private_scratch_;
  bool deferring_ = settings_.defer_writes;
  bool may_have_deferred_ = false;
  bool forked_ = false;
  bool exiting_ = false;
};

// Writes one line to standard error, in the form of GT.M's own messages.
void tell_user(std::string_view code, std::string_view text);
// The same, and then the process ends at once.
[[noreturn]] void give_up(std::string_view code, std::string_view text);

}  // namespace larch::gtm
