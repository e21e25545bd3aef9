#pragma once

#include <initializer_list>

#include "base/time.h"
#include "gtm/library/engine/engine.h"

// GT.M does real work in its signal handlers: it flushes output, and exits. Either would come back into the
// library, so while the library runs, signals are only noted. That costs no system call unless one comes.
namespace larch::gtm {

// Before the engine installs any handler.
void intercept_signal_handlers(const Engine& engine);

// Asks `may_run` before each of those handlers, and says when its signal came. A no drops the signal.
void before_each_handler(bool (*may_run)(int signal, Instant came));
// Postponed handlers run in the order of their signals. All the engine's timers share one alarm, which counts
// as having come at the time that this gives, unless that is kNever.
void date_alarms_by(Instant (*rang)());
// Calls `then` after each of those handlers, and so in a handler itself.
void after_each_handler(void (*then)(int signal));

// Postpones the engine's handlers for as long as it exists. It also keeps errno.
class SignalsPostponed {
 public:
  SignalsPostponed();
  ~SignalsPostponed();
  SignalsPostponed(const SignalsPostponed&) = delete;
  SignalsPostponed& operator=(const SignalsPostponed&) = delete;

 private:
  bool was_postponing_;
  int errno_;
};

// For a stretch of the engine's own code. Switching it off runs the postponed handlers.
// Returns whether it was on.
bool postpone_signals(bool on);
bool are_signals_postponed();
int first_postponed_signal();  // Or 0.
// YottaDB can be told to take SIGUSR2 for one too. From here on, SIGUSR1 stands for both.
bool is_job_interrupt(int signal);
bool is_postponed(int signal);
bool has_postponed_other_than(std::initializer_list<int> signals);

// Until it is called with null, no handler runs at all. Each signal is postponed, and then `on_signal` gets
// the context that it interrupted. Call it with signals postponed.
void hold_signals(void (*on_signal)(void* context));

// Runs the postponed handlers now, from a place where the library may be entered again. That leaves out those
// that end the process, which can't do so cleanly in the middle of a request.
void run_postponed_handlers(int except = 0);
bool is_told_to_stop();  // Whether one of those has ever come.

// Sleeps until a signal comes or any thread calls end_doze(), or at most that long. Either of those since the
// last doze ends it at once.
void doze(Duration longest);
void end_doze();

}  // namespace larch::gtm
