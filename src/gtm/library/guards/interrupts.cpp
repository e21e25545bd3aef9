#include "gtm/library/guards/interrupts.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <cstdlib>

#include "gtm/library/engine/signals.h"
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

// The engine has room for one pending event, and a second replaces it. So a job interrupt makes way, and is
// sent again once the other has gone.
volatile bool had_interrupt = false;  // As the present handler began.
volatile bool owes_interrupt = false;

// Since the engine last looked. See write_bytes.
volatile bool has_lost_terminal = false;
decltype(&::write) next_write = nullptr;

void (*set_special)(int variable, Value* value) = nullptr;
bool timeout_has_vector = false;
Instant timeout_rings = kNever;

bool resumes(uint8_t event) {
  return event == interpreter->layout().job_interrupt || event == interpreter->layout().timer_event;
}

// The engine also changes its event with no signal, so this is done before each reader as well.
void look_at_event() {
  const SignalsPostponed postponed;
  const uint8_t event = interpreter->event();
  *final_event = has_lost_terminal ? 1 : resumes(event) ? 0 : event;
  if (!owes_interrupt || event != 0) return;
  owes_interrupt = false;
  (void)std::raise(SIGUSR1);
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

bool before_handler(int signal) {
  had_interrupt = interpreter->has_job_interrupt();
  if (signal != SIGUSR1 || had_interrupt || interpreter->event() == 0) return true;
  owes_interrupt = true;
  return false;
}

void after_handler(int /*signal*/) {
  if (had_interrupt && !interpreter->has_job_interrupt()) owes_interrupt = true;
  look_at_event();
}

// $ZTIMEOUT is -1 if there is none, which only ends a hold of alarms a little early.
Duration seconds_in(const Value& value) {
  constexpr double kLongest = 2e6;
  const std::string_view text = value.string();
  double seconds = text.empty() ? value.magnitude() : 0;
  std::from_chars(text.data(), text.data() + text.size(), seconds);
  return duration_of(std::min(seconds, kLongest));
}

// SET $ZTIMEOUT takes back an event that has yet to be served.
void set_special_and_look(int variable, Value* value) {
  const Instant began = variable == interpreter->layout().timeout_special ? BootClock::now() : kNever;
  set_special(variable, value);
  if (began != kNever) {
    Value now{};
    interpreter->original<void(int, Value*)>(Operation::get_special)(variable, &now);
    timeout_has_vector = now.string().find(':') < now.string().size() - 1;
    timeout_rings = began + seconds_in(now);
  }
  look_at_event();
}

// The engine looks for an event only once a signal has broken its wait. Any timer's will do, but it may ring
// before the wait has begun. So it is set again, for twice as long.
void nudge(uintptr_t /*name*/, int /*size*/, const int* milliseconds) {
  constexpr int kLongest = 1000;
  if (!resumes(interpreter->event()) || *milliseconds > kLongest) return;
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
  rewind::keep_values(*final_event, has_lost_terminal, timeout_has_vector, timeout_rings);
  before_each_handler(before_handler);
  after_each_handler(after_handler);
  next_write = interpreter->engine().redirect("write", write_bytes);
  const Hook look = [](Call&) {
    has_lost_terminal = false;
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
      nudge(0, 0, &kFirst);
    });
  }
}

}  // namespace larch::gtm
