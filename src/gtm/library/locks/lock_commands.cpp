#include "gtm/library/locks/lock_commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/engine/sockets.h"
#include "gtm/library/globals/regions.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/locks/api_names.h"

namespace larch::gtm {
namespace {

using Finish = int(Value* timeout);

// A command whose arguments are being worked out, which may take any M code. An error may have abandoned it.
struct Unfinished {
  uintptr_t frame = 0;
  LockNames names;
  bool was_passed = false;  // By another command, since its last name or its start.
};

// Tells one command from all others that have begun and not ended.
using Place = std::pair<uintptr_t, uintptr_t>;

// The command that has its names, and is taking or freeing them.
struct Running {
  Operation operation = Operation::lock;
  Place place;
  LockNames names;
  const Value* timeout = nullptr;  // Until it leaves. Look only once the engine has made a number of it.
  Instant began;
  int level = 0;
  bool has_interrupt = false;  // As of the last signal.
  bool is_refused = false;
  bool is_unanswered = false;
  bool may_keep_local_name = false;
  Instant api_deadline = kNever;  // If it is no command, but a call of YottaDB's C API.
};

// A timed command that the engine will start again, once it has served an interrupt.
struct Interrupted {
  Place place;
  int level = 0;
  Instant deadline;
};

const Interpreter* interpreter = nullptr;
std::vector<Unfinished>& unfinished = *new std::vector<Unfinished>;  // The innermost is last.
Running& running = *new Running;
std::optional<Interrupted> interrupted;
// The timeout of a command's later attempts. There may be a checkpoint between two.
struct {
  std::array<char, 32> text;
  Value value;
} shortened;
bool has_returned = true;
uint64_t number = 0;
uintptr_t restart_point = 0;
void* hidden_locks = nullptr;
bool is_in_command = false;  // The engine is at work on the names of one, and will come back here.
bool owes_event = false;     // In place of an error.
void (*next_unlock_all)() = nullptr;
std::function<void()>& before_retry = *new std::function<void()>([] {});

void forget_deeper_than(uintptr_t frame) {
  while (!unfinished.empty() && unfinished.back().frame < frame) unfinished.pop_back();
}

// The engine has one list of names, and each command empties it.
void begin() {
  const SignalsPostponed postponed;
  forget_deeper_than(interpreter->frame() + 1);
  for (Unfinished& outer : unfinished) outer.was_passed = true;
  // After an error from a server, the engine would take this command for a nested one.
  if (!std::exchange(has_returned, true)) interpreter->local_names() = 0;
  ++number;
}

// Raises BADLOCKNEST if names were lost, as the engine does for local ones. If there were none yet, this only
// empties the list, where an inner command that failed has left its own.
void check_has_all_names() {
  bool lost_names = false;
  {
    const SignalsPostponed postponed;
    forget_deeper_than(interpreter->frame());
    if (unfinished.empty() || !std::exchange(unfinished.back().was_passed, false)) return;
    lost_names = !unfinished.back().names.empty();
    if (lost_names) unfinished.pop_back();
  }
  interpreter->local_names() = lost_names ? 1 : 0;
  interpreter->original<void()>(Operation::begin_locks)();
}

// LOCK and ZALLOCATE mark where to go back to, perhaps free all locks, and only then begin their arguments.
// ZDEALLOCATE and LOCK alone have no mark of their own, so they are told by the code since the last.
bool follows_restart_point(const Call& call) {
  constexpr uintptr_t kLongestCall = 11;
  const bool follows = call.return_address - restart_point <= kLongestCall;
  restart_point = follows ? call.return_address : 0;
  return follows;
}

void hide_local_locks() {
  if (hidden_locks == nullptr) hidden_locks = std::exchange(interpreter->local_locks(), nullptr);
}

// Adds to the counts of the first local names of the engine's list, and takes that away again.
void lock_and_unlock_local(uint16_t count) {
  const bool was_out_of_time = interpreter->out_of_time() != 0;
  Value at_once = Value::of("0");
  interpreter->local_names() = 0;
  interpreter->original<void()>(Operation::begin_locks)();  // Forgets the remote names.
  interpreter->local_names() = count;
  if (interpreter->original<Finish>(Operation::add_lock)(&at_once) != 0) {
    interpreter->local_names() = count;
    interpreter->original<Finish>(Operation::unlock)(&at_once);
  }
  interpreter->out_of_time() = was_out_of_time ? 1 : 0;
}

void on_leaving() {
  is_in_command = false;
  running.api_deadline = kNever;
  if (hidden_locks != nullptr) interpreter->local_locks() = std::exchange(hidden_locks, nullptr);
  // If the engine has waited for the first of its list, it holds that name but has yet to count it.
  if (std::exchange(running.may_keep_local_name, false)) lock_and_unlock_local(1);
}

// GT.M drops what is below a millisecond, and YottaDB doesn't. Each has a number that stands for no timeout.
double milliseconds_in(const Value& timeout) {
  const double exact = std::max(timeout.thousandths(), 0.0);
  constexpr double kCentury = 3.2e12;
  return interpreter->engine().is_yottadb() ? std::min(exact, kCentury)
                                            : std::min<double>(std::floor(exact), INT32_MAX);
}

bool is_untimed(const Value* timeout = running.timeout) {
  return timeout != nullptr && milliseconds_in(*timeout) == interpreter->layout().no_timeout;
}

// How each error leaves, and each interrupt. An interrupted command outlasts only the errors that its
// handler traps by itself.
void on_jump(Call& /*call*/) {
  if (interrupted && interpreter->frame() >= interrupted->place.first) interrupted.reset();
  const bool serves_interrupt = running.has_interrupt && !has_resuming_event();
  if (running.timeout != nullptr && !is_untimed() && serves_interrupt)
    interrupted = {running.place, running.level, end_of_lock_timeout()};
  running.timeout = nullptr;
  owes_event = false;
  if (running.api_deadline != kNever) interpreter->local_names() = 0;
  on_leaving();
}

// The handler runs one level deeper than the command. A negative level counts from the present one. With no
// label, a jump to the command's own level only ends the handler.
void on_zgoto(int level, bool has_label) {
  const int target = level < 0 ? interpreter->level() + level : level;
  if (interrupted && target < interrupted->level + (has_label ? 1 : 0)) interrupted.reset();
}

// Never zero, for which the engine would overlook its own note of an interrupted wait, and use that later.
Value* time_left(Instant end) {
  auto& [text, value] = shortened;
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(end - BootClock::now());
  int64_t count = std::max<int64_t>(left.count(), 1);
  if (count == interpreter->layout().no_timeout) ++count;
  value = Value::of({text.data(), fmt::format_to(text.data(), "{}E-3", count)});
  return &value;
}

void serve_owed_event() {
  if (std::exchange(owes_event, false) && has_raising_event()) serve_raising_event();
}

int attempt(Value* timeout) {
  running.is_refused = running.is_unanswered = false;
  running.began = BootClock::now();
  running.level = interpreter->level();
  running.timeout = timeout;
  running.has_interrupt = has_resuming_event();
  has_returned = false;
  is_in_command = true;
  const int granted = interpreter->original<Finish>(running.operation)(timeout);
  has_returned = true;
  on_leaving();
  return granted;
}

// After a refusal from the library, the engine would take the other server's answer for one to its cancel.
void check_has_one_server() {
  if (!has_other_server() || running.names.size() < 2) return;
  const uint16_t local_names = std::exchange(interpreter->local_names(), 0);
  const bool has_both = would_reach_both([] {
    Value at_once = Value::of("0");
    interpreter->original<Finish>(Operation::unlock)(&at_once);
  });
  // Until a command has run on them, the engine takes them for repeats, which it leaves out of every list.
  if (local_names > 0) lock_and_unlock_local(local_names);
  if (has_both)
    or_raise([] {
      throw Error(Status::invalid, "one LOCK can't name both Larch's globals and another server's");
    });
  running.names.give_again(*interpreter);
}

// The engine takes any refusal for the end of the timeout, and a command that has none for granted.
int finish(Value* timeout) {
  // With no local name, the engine takes it for the command that frees every ZALLOCATE.
  if (running.operation == Operation::zdeallocate && !running.names.empty() &&
      interpreter->local_names() == 0)
    hide_local_locks();
  if (running.operation != Operation::unlock && running.operation != Operation::zdeallocate)
    check_has_one_server();
  if (interrupted && interrupted->place == running.place && !is_untimed(timeout))
    timeout = time_left(std::exchange(interrupted, std::nullopt)->deadline);
  int granted = attempt(timeout);
  while (running.is_unanswered || (running.is_refused && (is_untimed() || interpreter->out_of_time() == 0))) {
    if (interpreter->event() != 0) interpreter->serve_event();
    {
      const SignalsPostponed postponed;
      before_retry();
    }
    running.names.give_again(*interpreter);
    granted = attempt(is_untimed() ? timeout : time_left(end_of_lock_timeout()));
  }
  running.timeout = nullptr;
  serve_owed_event();
  // What an interrupt has left of a timeout can be the number that stands for none.
  return running.is_refused ? 0 : granted;
}

void unlock_all() {
  is_in_command = true;
  next_unlock_all();
  is_in_command = false;
  serve_owed_event();
}

// Each of the API's two calls may have a function of its own.
using ApiLock = int(uint64_t nanoseconds, uint8_t kind);
std::array<ApiLock*, 2> next_api_locks{};

void begin_api_lock(uint64_t nanoseconds, bool has_list) {
  const SignalsPostponed postponed;
  running = {.api_deadline = BootClock::now() + std::chrono::nanoseconds(nanoseconds)};
  if (has_list && has_other_server()) running.names = api_names();
  ++number;
}

template <size_t Place>
int api_lock(uint64_t nanoseconds, uint8_t kind) {
  begin_api_lock(nanoseconds, /*has_list=*/Place == 1);
  check_has_one_server();
  const int granted = next_api_locks[Place](nanoseconds, kind);
  on_leaving();
  ++number;  // Its unlocks have no hook.
  return granted;
}

}  // namespace

void guard_lock_commands(const Interpreter& this_interpreter) {
  interpreter = &this_interpreter;
  rewind::keep_values(unfinished, running, interrupted, shortened, has_returned, number, restart_point,
                      hidden_locks, is_in_command, owes_event);
  // Most commands begin with it.
  interpreter->replace(Operation::restart_point,
                       noting_caller(interpreter->original<void>(Operation::restart_point), restart_point));
  // An indirect name is given from a frame of its own, which may lie as deep as an ended function's did.
  interpreter->before(Operation::indirect, [](Call&) {
    if (unfinished.empty()) return;
    const SignalsPostponed postponed;
    forget_deeper_than(interpreter->frame());
  });
  if (const std::vector<size_t>& calls = interpreter->layout().api_lock_calls; !calls.empty()) {
    next_api_locks = {interpreter->engine().redirect_calls({calls.at(0)}, api_lock<0>),
                      interpreter->engine().redirect_calls({calls.at(1)}, api_lock<1>)};
    watch_api_names(*interpreter);
  }
  next_unlock_all = interpreter->replace(Operation::unlock_all, unlock_all);
  interpreter->before(Operation::unlock_all, [](Call& call) {
    follows_restart_point(call);
    begin();
  });
  interpreter->before(Operation::begin_locks, [](Call& call) {
    // It may have come in a wait for Larch. A wait for the names would serve it, and work them out again.
    if (follows_restart_point(call) && interpreter->has_job_interrupt()) interpreter->serve_event();
    restart_point = 0;
    const SignalsPostponed postponed;
    begin();
    unfinished.push_back({.frame = interpreter->frame()});
  });
  interpreter->before(Operation::name_lock, [](Call& call) {
    check_has_all_names();
    if (!unfinished.empty()) unfinished.back().names.take(call);
  });
  for (const Operation operation : {Operation::lock, Operation::add_lock, Operation::unlock,
                                    Operation::zallocate, Operation::zdeallocate}) {
    interpreter->before(operation, [operation](Call& call) {
      check_has_all_names();
      const SignalsPostponed postponed;
      running = {.operation = operation, .place = {interpreter->frame(), call.return_address}};
      if (!unfinished.empty()) running.names = std::move(unfinished.back().names);
      forget_deeper_than(interpreter->frame() + 1);
      ++number;
      call.target = reinterpret_cast<void*>(finish);
    });
  }
  interpreter->engine().before(interpreter->engine().long_jump(), on_jump);
  interpreter->before(Operation::zgoto_level,
                      [](Call& call) { on_zgoto(call.argument<int>(0), /*has_label=*/false); });
  interpreter->before(Operation::zgoto_label,
                      [](Call& call) { on_zgoto(call.argument<int>(3), /*has_label=*/true); });
  after_each_handler([](int /*signal*/) {
    running.has_interrupt = has_resuming_event();
    // A timer that an earlier command left running would end the wait, and the program would go on.
    if (is_untimed()) interpreter->out_of_time() = 0;
  });
}

uint64_t lock_command_number() { return number; }

bool is_among_lock_names() { return !unfinished.empty() && unfinished.front().frame >= interpreter->frame(); }

bool lock_repeats_a_name_over(size_t most) { return running.names.repeats_one_over(most); }

bool is_unlock_before_lock() { return restart_point != 0; }

Instant end_of_lock_timeout() {
  if (running.timeout == nullptr || is_untimed()) return running.api_deadline;
  return running.began + duration_of(milliseconds_in(*running.timeout) / 1000);
}

Instant lock_deadline() {
  const bool has_timer = !interpreter->engine().is_yottadb() && !rewind::has_checkpoint();
  return has_timer ? running.api_deadline : end_of_lock_timeout();
}

bool lock_has_timed_out() {
  if (BootClock::now() >= lock_deadline()) {
    interpreter->out_of_time() = 1;
    const Engine& engine = interpreter->engine();
    if (!engine.is_yottadb()) engine.cancel_timer(interpreter->layout().lock_timer);
  }
  return !is_untimed() && interpreter->out_of_time() != 0;
}

Duration lock_time_left() {
  return is_untimed() || running.timeout == nullptr ? Duration::max()
                                                    : end_of_lock_timeout() - BootClock::now();
}

bool lock_must_yield() { return is_in_command && interpreter->event() != 0; }

bool lock_error_makes_way() { return owes_event = is_in_command && has_raising_event(); }

void on_lock_refused() { running.is_refused = true; }

bool make_lock_again() { return running.is_unanswered = is_in_command; }

void restart_lock_timeout() { running.began = BootClock::now(); }

void before_lock_retries(std::function<void()> hook) { before_retry = std::move(hook); }

// The engine would drop its record of that name, and so the only way to free it.
void on_failure_after_local_wait() {
  running.may_keep_local_name = true;
  hide_local_locks();
}

}  // namespace larch::gtm
