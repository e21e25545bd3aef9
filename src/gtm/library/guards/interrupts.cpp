#include "gtm/library/guards/interrupts.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <cstdlib>

#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/held_events.h"
#include "gtm/library/rewind/rewind.h"

namespace larch::gtm {
namespace {

using TimerHandler = void(uintptr_t name, int size, const int* data);
using StartTimer = void(uintptr_t name, int milliseconds, TimerHandler* handler, int size, const int* data);

const Interpreter* interpreter = nullptr;
StartTimer* start_timer = nullptr;
void (*cancel_timer)(uintptr_t name) = nullptr;

// What MERGE and ZWRITE read in place of the pending event. It still shows them those that end a command for
// good, such as Ctrl-C and $ZMAXTPTIME. The others are served at the start of the next line.
volatile int32_t* final_event = nullptr;
constexpr std::array kReadersOfFinalEvent{Operation::merge,         Operation::zwrite_local,
                                          Operation::zwrite_global, Operation::zwrite_pattern,
                                          Operation::zshow,         Operation::job_exam};

HeldEvents held_events;
volatile bool is_in_alarm = false;  // Its handler may have yet to post an event.
decltype(&::clock_gettime) next_read_clock = nullptr;
// A job interrupt must not hold up an event that would end a wait or a MERGE. So it makes way, and is sent
// again once the other has gone.
volatile bool had_interrupt = false;  // As the present handler began.
volatile bool owes_interrupt = false;
volatile int interrupt_signal = SIGUSR1;  // Which its handler can ask for.

// Since the engine last looked. See write_bytes.
volatile bool has_lost_terminal = false;
decltype(&::write) next_write = nullptr;

void (*set_special)(int variable, Value* value) = nullptr;
bool timeout_has_vector = false;
Instant timeout_rings = kNever;
volatile bool timeout_is_set = false;  // It has yet to be seen to ring.

bool resumes(uint8_t event) {
  return event == interpreter->layout().job_interrupt || event == interpreter->layout().timer_event;
}

// The engine also changes its event with no signal, so this is done before each reader as well.
void look_at_event() {
  const SignalsPostponed postponed;
  const uint8_t event = interpreter->event();
  *final_event = has_lost_terminal ? 1 : resumes(event) ? 0 : event;
  if (event == interpreter->layout().timer_event) timeout_is_set = false;
  if (event == 0 && !is_in_alarm) held_events.on_no_event();
  if (!owes_interrupt || event != 0) return;
  owes_interrupt = false;
  (void)std::raise(interrupt_signal);
}

// The engine is about to post TERMWRITE, with no signal, and the next write would end the process.
ssize_t write_bytes(int descriptor, const void* bytes, size_t size) {
  const ssize_t count = next_write(descriptor, bytes, size);
  if (count >= 0 || errno == EINTR || errno == EAGAIN) return count;
  const SignalsPostponed postponed;
  if (::isatty(descriptor) == 1 || errno == EIO) {  // One that has hung up gives EIO for any call.
    has_lost_terminal = true;
    *final_event = 1;
  }
  return count;
}

// The engine runs overdue timers whenever it cancels another, with no signal. So its clock stays short of a
// held alarm until the pending event has been served.
int read_clock(clockid_t clock, timespec* time) noexcept {
  constexpr Duration kLatestAlarm = 100ms;
  const int outcome = next_read_clock(clock, time);
  const Instant came = held_events.alarm_came();
  if (clock != CLOCK_MONOTONIC || outcome != 0 || came == kNever || interpreter->event() == 0) return outcome;
  const Duration then = time->tv_sec * 1s + time->tv_nsec * 1ns - (BootClock::now() - came) - kLatestAlarm;
  *time = {then / 1s, then % 1s / 1ns};
  return 0;
}

Instant overdue_timeout() {
  return timeout_is_set && BootClock::now() >= timeout_rings ? timeout_rings : kNever;
}

// In a transaction, any alarm may be that of $ZMAXTPTIME.
bool may_post_event(int signal) {
  if (signal != SIGALRM) return signal == SIGINT || signal == SIGHUP;
  return overdue_timeout() != kNever || interpreter->transaction_level() > 0 ||
         held_events.alarm_came() != kNever;
}

// For a handler, which another signal's may otherwise enter.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, &before_);
  }
  ~SignalsBlocked() { ::pthread_sigmask(SIG_SETMASK, &before_, nullptr); }
  SignalsBlocked(const SignalsBlocked&) = delete;
  SignalsBlocked& operator=(const SignalsBlocked&) = delete;

 private:
  sigset_t before_{};
};

bool before_handler(int signal, Instant came) {
  had_interrupt = interpreter->has_job_interrupt();
  if (may_post_event(signal)) {
    const SignalsBlocked blocked;
    const bool has_event =
        (interpreter->event() != 0 && !had_interrupt) || (is_in_alarm && signal != SIGALRM);
    if (!held_events.admits(signal, came, has_event)) return false;
    if (signal == SIGALRM) is_in_alarm = true;
    return true;
  }
  if (!is_job_interrupt(signal) || had_interrupt) return true;
  interrupt_signal = signal;
  if (interpreter->event() == 0) return true;
  owes_interrupt = true;
  return false;
}

void after_handler(int signal) {
  if (signal == SIGALRM) is_in_alarm = false;
  if (had_interrupt && !interpreter->has_job_interrupt()) owes_interrupt = true;
  look_at_event();
}

// $ZTIMEOUT is -1 if there is none, which only ends a hold of alarms a little early.
Duration seconds_in(const Value& value) {
  constexpr double kLongest = 2e6;
  const std::string_view text = value.string();
  double seconds = text.empty() ? value.number() : 0;
  std::from_chars(text.data(), text.data() + text.size(), seconds);
  return duration_of(std::clamp(seconds, -1.0, kLongest));
}

// SET $ZTIMEOUT takes back an event that has yet to be served.
void set_special_and_look(int variable, Value* value) {
  if (variable == interpreter->layout().timeout_special) rewind::before_timer();
  const Instant began = variable == interpreter->layout().timeout_special ? BootClock::now() : kNever;
  set_special(variable, value);
  if (began != kNever) {
    Value now{};
    interpreter->original<void(int, Value*)>(Operation::get_special)(variable, &now);
    timeout_has_vector = now.string().find(':') < now.string().size() - 1;
    // What it reads as is no guide: GT.M shows 1.049 as 1.49.
    if (!value->string().empty() && !value->string().starts_with(':')) {
      timeout_rings = began + seconds_in(*value);
      timeout_is_set = timeout_rings >= began;
    }
  }
  look_at_event();
}

// The engine looks for an event only once a signal has broken its wait. Any timer's will do, but it may ring
// before the wait has begun. So it is set again, for twice as long.
void nudge(uintptr_t /*name*/, int /*size*/, const int* milliseconds) {
  constexpr int kLongest = 1000;
  if (interpreter->event() == 0 || *milliseconds > kLongest) return;
  const int next = 2 * *milliseconds;
  const auto name = reinterpret_cast<uintptr_t>(&nudge);
  cancel_timer(name);
  start_timer(name, next, nudge, sizeof next, &next);
}

// YottaDB's ZYENCODE and ZYDECODE work through its C API, each function of which looks for an event too.
void guard_coding(const Hook& look) {
  const Engine& engine = interpreter->engine();
  const Layout& layout = interpreter->layout();
  for (const size_t function : layout.coding) engine.redirect_variable(function, layout.event, final_event);
  for (const char* name : {"ydb_encode_s", "ydb_decode_s", "ydb_data_s", "ydb_get_s", "ydb_set_s",
                           "ydb_node_next_s", "ydb_subscript_next_s"})
    engine.redirect_variable(engine.function_starting_at(engine.function<void>(name)), layout.event,
                             final_event);
  // A call-out may use that API.
  for (const Operation operation : {Operation::encode, Operation::decode, Operation::call_out})
    interpreter->before(operation, look);
}

}  // namespace

bool has_resuming_event() {
  const bool has_timeout = interpreter->event() == interpreter->layout().timer_event;
  return interpreter->has_job_interrupt() || (has_timeout && timeout_has_vector);
}

Duration longest_transaction() {
  Value seconds{};
  interpreter->original<void(int, Value*)>(Operation::get_special)(interpreter->layout().max_time_special,
                                                                   &seconds);
  return seconds_in(seconds);
}

void break_wait_in(Duration time) {
  const auto name = reinterpret_cast<uintptr_t>(&break_wait_in);
  cancel_timer(name);
  start_timer(
      name, static_cast<int>(time / 1ms), [](uintptr_t, int, const int*) {}, 0, nullptr);
}

bool timeout_resumes() { return timeout_has_vector; }

Instant timeout_time() { return timeout_rings; }

bool has_raising_event() { return interpreter->event() != 0 && !has_resuming_event(); }

// A call-out returns to this, and so not with the stack of a call.
[[gnu::force_align_arg_pointer]] void serve_raising_event() {
  interpreter->raise_event();
  std::abort();  // It always raises one.
}

void guard_interrupts(const Interpreter& this_interpreter) {
  interpreter = &this_interpreter;
  final_event = interpreter->engine().new_variable();
  start_timer = interpreter->engine().function<StartTimer>("gtm_start_timer");
  cancel_timer = interpreter->engine().function<void(uintptr_t)>("gtm_cancel_timer");
  const Layout& layout = interpreter->layout();
  for (const size_t function : layout.restarting)
    interpreter->engine().redirect_variable(function, layout.event, final_event);
  // Not owes_interrupt: the signal that pays it outlasts a rewind.
  rewind::keep_values(*final_event, has_lost_terminal, timeout_has_vector, timeout_rings, timeout_is_set);
  date_alarms_by(overdue_timeout);
  before_each_handler(before_handler);
  after_each_handler(after_handler);
  next_write = interpreter->engine().redirect("write", write_bytes);
  next_read_clock = interpreter->engine().redirect("clock_gettime", read_clock);
  const Hook look = [](Call&) {
    has_lost_terminal = false;
    is_in_alarm = false;
    look_at_event();
  };
  interpreter->engine().before(interpreter->engine().long_jump(),
                               look);  // The engine serves an event by raising an error.
  for (const Operation operation : kReadersOfFinalEvent) interpreter->before(operation, look);
  if (layout.coding.front() != 0) guard_coding(look);
  set_special = interpreter->replace(Operation::set_special, set_special_and_look);
  for (const Operation operation : kWaits) {
    interpreter->before(operation, [](Call&) {
      constexpr int kFirst = 1;
      look_at_event();
      if (interpreter->event() == 0) return;
      nudge(0, 0, &kFirst);
      const SignalsPostponed postponed;
      held_events.before_wait();
    });
  }
}

}  // namespace larch::gtm
