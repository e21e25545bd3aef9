// The simulator's side of all that gtm/library/host.h lists.
#include "gtm/library/host.h"

#include <cerrno>
#include <csignal>

#include "base/check.h"
#include "gtm/library/engine/routine_name.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/jobs/expired_jobs.h"
#include "gtm/library/jobs/jobs.h"
#include "gtm/library/locks/lock_commands.h"
#include "gtm/library/rewind/alarm.h"
#include "gtm/library/runs/courier.h"
#include "gtm/library/transactions/long_turn.h"
#include "gtm/library/transactions/time_limit.h"
#include "sim/m/engine.h"

// NOLINTBEGIN(readability-convert-member-functions-to-static)
namespace larch::gtm {

using sim::engine;

// Checkpoints and rewinds.
namespace rewind {
namespace {

void settle(Cause cause, std::string_view what) {
  if (!has_checkpoint()) return;
  engine().owner->must_settle(cause, what);
  LARCH_CHECK(!has_checkpoint() || cause != Cause::barrier);
}

}  // namespace

void set_owner(Owner& owner) { engine().owner = &owner; }
void keep(State& state) { engine().kept.push_back(&state); }
std::string_view why_impossible() { return {}; }
bool sees_all_inputs() { return true; }
bool has_checkpoint() { return engine().checkpoint.has_value(); }
Duration cost_of_checkpoint() { return 100us; }
void shed_memory() {}
void go_back() { engine().go_back(); }
bool has_waiting_signal() { return has_checkpoint() && !engine().signals.empty(); }

bool checkpoint() {
  engine().take_checkpoint();
  return false;
}

void drop() {
  engine().checkpoint.reset();
  engine().trace.checkpoint.reset();
  engine().deadline = kNever;
}

void barrier(std::string_view what) {
  output_barrier(what);
  engine().note_input();
}

void output_barrier(std::string_view what) {
  if (engine().owner == nullptr) return;
  settle(Cause::barrier, what);
  engine().owner->after_barrier();
}

void shut_out_routines() {
  if (auto& checkpoint = engine().checkpoint) checkpoint->shuts_out_routines = true;
}

void shut_out_input() {
  if (auto& checkpoint = engine().checkpoint) checkpoint->shuts_out_input = true;
  shut_out_routines();
}

void set_deadline(Instant deadline) {
  if (has_checkpoint()) engine().deadline = deadline;
}

void on_long_wait(bool /*goes_on*/) {}

void safe_point() {
  if (has_waiting_signal()) settle(Cause::signal, "signal");
  if (BootClock::now() < engine().deadline) return;
  engine().deadline = kNever;
  settle(Cause::deadline, "deadline");
}

}  // namespace rewind

// M's state and errors. It has no local files.
Engine::Engine()
    : variables_(reinterpret_cast<uint8_t*>(&engine().memory.variables), sizeof engine().memory.variables) {}
void Engine::cancel_timer(size_t /*name*/) const {}
Interpreter::Interpreter(Layout layout) : layout_(std::move(layout)) {}
bool Interpreter::has_changed_file() const { return false; }
std::string routine_named_by(uintptr_t /*header*/) { return {}; }

void Handlers::begin_transaction() { begin_try(); }
bool Handlers::may_be_running() { return engine().is_in_handler; }

void Handlers::begin_try() {
  try_ = {};
  engine().has_trapped = &try_.has_trapped;
  engine().is_in_handler = false;
}

// As in YottaDB, a LOCK has no timer.
uint64_t lock_command_number() { return engine().memory.command.number; }
bool is_among_lock_names() { return false; }
bool lock_repeats_a_name_over(size_t /*most*/) { return false; }
bool is_unlock_before_lock() { return false; }
Instant end_of_lock_timeout() {
  return engine().memory.command.is_running ? engine().memory.command.deadline : kNever;
}
Instant lock_deadline() { return end_of_lock_timeout(); }
Duration lock_time_left() {
  return lock_deadline() == kNever ? Duration::max() : lock_deadline() - BootClock::now();
}
void on_lock_refused() { engine().memory.command.is_refused = true; }
bool make_lock_again() { return engine().memory.command.is_unanswered = true; }
void restart_lock_timeout() {
  if (engine().memory.command.deadline == kNever) return;
  engine().memory.command.deadline = BootClock::now() + engine().memory.command.timeout;
}
void on_failure_after_local_wait() {}
bool lock_must_yield() { return engine().memory.variables.event != 0; }
bool lock_error_makes_way() {
  return engine().memory.command.owes_event = engine().memory.variables.event == SIGINT;
}

bool lock_has_timed_out() {
  uint8_t& out_of_time = engine().memory.variables.out_of_time;
  if (BootClock::now() >= lock_deadline()) out_of_time = 1;
  return lock_deadline() != kNever && out_of_time != 0;
}

// Signals. Handlers run between commands, or when the library lets them.
SignalsPostponed::SignalsPostponed() : was_postponing_(true), errno_(errno) {}
SignalsPostponed::~SignalsPostponed() { errno = errno_; }
bool is_postponed(int signal) { return engine().signals.contains(signal); }
bool is_told_to_stop() { return false; }
void take_job_signal(JobSignal /*signal*/) {}
void on_session_state(SessionState /*state*/) {}

bool has_postponed_other_than(std::initializer_list<int> signals) {
  return std::ranges::any_of(engine().signals,
                             [&](int each) { return std::ranges::count(signals, each) == 0; });
}

void run_postponed_handlers(int except) {
  if (rewind::has_checkpoint()) return;
  uint8_t& event = engine().memory.variables.event;
  std::erase_if(engine().signals, [&](int signal) {
    if (signal != except && event != SIGINT) event = signal;
    if (signal != except) engine().note_input();
    return signal != except;
  });
}

void doze(Duration longest) {
  ++engine().counts.dozes;
  if (!engine().ends_doze) engine().wait_until(BootClock::now() + longest);
  engine().ends_doze = false;
}

void end_doze() {
  engine().ends_doze = true;
  engine().wake();
}

// Timers. Its programs set neither $ZTIMEOUT nor $ZMAXTPTIME.
Duration time_to_alarm() { return {}; }
Instant rewind::deferred_alarm() { return kNever; }
Instant timeout_time() { return kNever; }
Duration longest_transaction() { return {}; }
void break_wait_in(Duration /*time*/) {}
void spend_time_limit(uintptr_t /*place*/) {}
void rewind_time_limit(bool /*has_met_write*/) {}
void pause_time_limit() {}
void restore_time_limit() {}

void begin_long_turn(Instant end) {
  engine().has_long_turn = true;
  engine().process->keep_turn_until(end);
}

void end_long_turn() {
  if (std::exchange(engine().has_long_turn, false)) engine().process->keep_turn_until({});
}

// Clocks.
Duration wall_clock() { return engine().timeline.now(); }
Duration clock_resolution() { return engine().resolution; }
Duration processor_time() { return engine().processor_time; }

void sleep_for(Duration span) {
  for (const Instant end = BootClock::now() + span; BootClock::now() < end;) engine().wait_until(end);
}

// Output, to pipes that always have room, though they may fail.
bool can_hold_output(int /*descriptor*/) { return true; }
size_t room_in_link(int /*descriptor*/) { return 32; }  // So that runs fill it.
bool is_terminal(int /*descriptor*/) { return false; }
bool is_full(int /*descriptor*/) { return false; }
bool has_peer_finished(int /*descriptor*/) { return false; }
bool write_fully(int /*descriptor*/, std::string_view bytes) { return engine().show(bytes); }

OutputMayBlock::OutputMayBlock() { std::abort(); }
OutputMayBlock::~OutputMayBlock() { std::abort(); }

bool courier::are_any_at_work() { return false; }
std::string_view courier::carry(int /*descriptor*/, std::string_view /*bytes*/) { std::abort(); }

}  // namespace larch::gtm
// NOLINTEND(readability-convert-member-functions-to-static)
