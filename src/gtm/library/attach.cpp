// The library's start and end in an M process. `gtm/setup` finds where the stripped engine keeps what we must
// see, and `gtm/preload` loads us into engines alone. `engine` redirects the engine's imports and operations,
// and `guards` makes up for the ways in which a remote region differs from a file.
#include <pthread.h>
#include <unistd.h>

#include <cstdlib>

#include "base/log.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/globals/merges.h"
#include "gtm/library/globals/references.h"
#include "gtm/library/guards/api_errors.h"
#include "gtm/library/guards/blocked_output.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/guards/last_thread.h"
#include "gtm/library/guards/peek.h"
#include "gtm/library/guards/replaced_directories.h"
#include "gtm/library/guards/statistics.h"
#include "gtm/library/guards/views.h"
#include "gtm/library/guards/zshow.h"
#include "gtm/library/insight/insight.h"
#include "gtm/library/jobs/expired_jobs.h"
#include "gtm/library/jobs/jobs.h"
#include "gtm/library/jobs/listing_commands.h"
#include "gtm/library/locks/lock_commands.h"
#include "gtm/library/package/call_outs.h"
#include "gtm/library/rewind/rewind.h"
#include "gtm/setup/agent.h"

namespace larch::gtm {
namespace {

Process* process = nullptr;
Transactions* transactions = nullptr;

bool has_host = false;  // It calls in to M, as its own exit handlers may.

// The engine's exit handler ends by flushing its devices, which may block for good. No lock waits for that.
void begin_exit() {
  const SignalsPostponed postponed;
  process->on_exit();
  if (!has_host) process->free_locks_at_exit();
}

void exit_process(int status) {
  begin_exit();
  std::exit(status);  // NOLINT(concurrency-mt-unsafe)
}

// A last QUIT returns from main, and libc then destroys this before it runs any exit handler.
void watch_for_last_quit() {
  struct Watch {
    ~Watch() { begin_exit(); }
  };
  thread_local const Watch kWatch;
}

// Registered before the engine's own exit handler, and so run after it.
void close_session() {
  const SignalsPostponed postponed;
  process->on_exit();
  if (!process->is_forked()) transactions->before_exit();
  process->close();
  if (!process->is_forked()) unlist_expired_job();
}

// The engine ends in this way after an error in its exit handler.
void exit_at_once(int status) {
  close_session();
  ::_exit(status);
}

}  // namespace

// From preload.c, before the engine starts.
extern "C" void larch_attach(int is_mumps) try {
  log::set_level(log::Level::error);  // Standard error is a clerk's terminal.
  Settings settings = Settings::from_environment();
  const Interpreter& interpreter = *new Interpreter(settings.layout);
  guard_api_errors(interpreter);
  intercept_signal_handlers(interpreter.engine());
  insight::time_inputs(interpreter);
  rewind::prepare(interpreter, settings, is_mumps != 0);
  guard_interrupts(interpreter);
  guard_lock_commands(interpreter);
  guard_views(interpreter);
  guard_statistics(interpreter.engine());
  guard_replaced_directories(interpreter.engine());

  process = new Process(interpreter, std::move(settings));
  Runs& runs = *new Runs(*process);
  transactions = new Transactions(*process, runs);
  check_admitted(process->settings().agent);
  ::pthread_atfork(nullptr, nullptr, [] { process->on_fork(); });
  if (std::atexit(close_session) != 0) throw std::bad_alloc();
  has_host = is_mumps == 0;
  has_host ? guard_last_thread() : watch_for_last_quit();
  guard_blocked_output(*process);
  process->engine().redirect("exit", exit_process);
  process->engine().redirect("_exit", exit_at_once);
  intercept_references(*process, *transactions);
  intercept_merges(*process, *transactions);
  transactions->intercept_commands();
  intercept_jobs(*process);
  intercept_listing_commands(*process);
  guard_zshow(interpreter, transactions->locks().holds, has_host);
  guard_peek(interpreter);
  enable_call_outs(*process);
  insight::attach(*process, runs);
  runs.enable([] { return transactions->is_open(); });
  runs.intercept_commands([] { return !transactions->locks().holds.empty(); });
  rewind::enclose();
  runs.intercept_output();
} catch (const std::exception& error) {
  give_up("F-SETUP", error.what());
}

}  // namespace larch::gtm
