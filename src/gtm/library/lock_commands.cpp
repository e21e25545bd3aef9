#include "gtm/library/lock_commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/time.h"
#include "gtm/library/signals.h"
#include "tree/key.h"

namespace larch::gtm {
namespace {

using Finish = int(Value* timeout);

// A command whose arguments are being worked out, which may take any M code. An error may have abandoned it.
struct Unfinished {
  uintptr_t frame = 0;
  std::vector<size_t> names;  // A hash of each.
  bool lost_names = false;
};

// Tells one command from all others that have begun and not ended.
using Place = std::pair<uintptr_t, uintptr_t>;

// The command that has its names, and is taking or freeing them.
struct Running {
  Operation operation = Operation::lock;
  Place place;
  size_t most_repeats = 0;
  const Value* timeout = nullptr;  // Until it leaves.
  Instant began;
  bool is_untimed = false;
  bool has_interrupt = false;  // As of the last signal.
  bool is_refused = false;
  bool may_keep_local_name = false;
};

// A timed command that the engine will start again, once it has served an interrupt.
struct Interrupted {
  Place place;
  Instant deadline;
};

const Interpreter* interpreter = nullptr;
std::vector<Unfinished>& unfinished = *new std::vector<Unfinished>;  // The innermost is last.
Running running;
std::optional<Interrupted> interrupted;
bool has_returned = true;
uint64_t number = 0;
void* hidden_locks = nullptr;

void forget_deeper_than(uintptr_t frame) {
  while (!unfinished.empty() && unfinished.back().frame < frame) unfinished.pop_back();
}

// The engine has one list of names, and each command empties it.
void begin(uintptr_t frame) {
  const SignalsPostponed postponed;
  forget_deeper_than(frame + 1);
  for (Unfinished& outer : unfinished) outer.lost_names = !outer.names.empty();
  // After an error from a server, the engine would take this command for a nested one.
  if (!std::exchange(has_returned, true)) interpreter->local_names() = 0;
  ++number;
}

// Raises BADLOCKNEST, as the engine does for local names.
void check_has_all_names(uintptr_t frame) {
  {
    const SignalsPostponed postponed;
    forget_deeper_than(frame);
    if (unfinished.empty() || !unfinished.back().lost_names) return;
    unfinished.pop_back();
  }
  interpreter->local_names() = 1;
  interpreter->original<void()>(Operation::begin_locks)();
}

// The arguments are their count, a global directory or null, one more after a directory, and the name's
// parts. The engine goes first, as it spells out those that are numbers.
void add_name(Call& call) {
  check_has_all_names(call.frame);
  std::array<Value*, 2 * kMaxSubscripts> values{};
  const int count = call.argument<int>(0);
  LARCH_CHECK(count <= std::ssize(values));
  for (int index = 0; index < count; ++index) values[index] = call.argument<Value*>(index + 1);
  std::apply([&](auto... each) { reinterpret_cast<void (*)(int, ...)>(call.target)(count, each...); },
             values);
  call.skip();
  size_t hash = 0;
  for (int index = values[0] == nullptr ? 1 : 2; index < count; ++index)
    hash = hash * 31 + std::hash<std::string_view>()(values[index]->string());
  const SignalsPostponed postponed;
  if (!unfinished.empty()) unfinished.back().names.push_back(hash);
}

size_t most_repeats(std::vector<size_t>& names) {
  std::ranges::sort(names);
  size_t most = 0;
  for (auto first = names.begin(); first != names.end();) {
    const auto end = std::upper_bound(first, names.end(), *first);
    most = std::max<size_t>(most, end - std::exchange(first, end));
  }
  return most;
}

void hide_local_locks() {
  if (hidden_locks == nullptr) hidden_locks = std::exchange(interpreter->local_locks(), nullptr);
}

// If the engine has waited for the first of its list, it holds that name but has yet to count it. To add to
// the count and take that away again frees it, and changes nothing for any other name.
void free_uncounted_name() {
  const bool was_out_of_time = interpreter->out_of_time() != 0;
  Value at_once = Value::of("0");
  interpreter->local_names() = 0;
  interpreter->original<void()>(Operation::begin_locks)();  // Forgets the remote names.
  interpreter->local_names() = 1;
  if (interpreter->original<Finish>(Operation::add_lock)(&at_once) != 0) {
    interpreter->local_names() = 1;
    interpreter->original<Finish>(Operation::unlock)(&at_once);
  }
  interpreter->out_of_time() = was_out_of_time ? 1 : 0;
}

void on_leaving() {
  running.is_untimed = false;
  if (hidden_locks != nullptr) interpreter->local_locks() = std::exchange(hidden_locks, nullptr);
  if (std::exchange(running.may_keep_local_name, false)) free_uncounted_name();
}

// How each error leaves, and each interrupt. Any other jump may have left an interrupted command for good.
void on_jump(Call& /*call*/) {
  interrupted.reset();
  const Value* timeout = std::exchange(running.timeout, nullptr);
  const bool serves_interrupt = running.has_interrupt && !interpreter->has_job_interrupt();
  if (timeout != nullptr && serves_interrupt && timeout->is_in_thousandths())
    interrupted = {running.place, running.began + std::chrono::milliseconds(timeout->high_digits())};
  on_leaving();
}

// Never zero, for which the engine would overlook its own note of an interrupted wait, and use that later.
Value* time_left(Instant deadline) {
  static std::array<char, 32> text;
  static Value value;
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - running.began);
  value = Value::of({text.data(), fmt::format_to(text.data(), "{}E-3", std::max<int64_t>(left.count(), 1))});
  return &value;
}

int finish(Value* timeout) {
  // With no local name, the engine takes it for the command that frees every ZALLOCATE.
  if (running.operation == Operation::zdeallocate && running.most_repeats > 0 &&
      interpreter->local_names() == 0)
    hide_local_locks();
  const bool is_untimed = timeout->is_number() && timeout->high_digits() == interpreter->layout().no_timeout;
  running.is_untimed = is_untimed;
  if (!is_untimed) {
    running.began = BootClock::now();
    if (interrupted && interrupted->place == running.place)
      timeout = time_left(std::exchange(interrupted, std::nullopt)->deadline);
    running.timeout = timeout;
    running.has_interrupt = interpreter->has_job_interrupt();
  }
  has_returned = false;
  const int granted = interpreter->original<Finish>(running.operation)(timeout);
  has_returned = true;
  on_leaving();
  if (running.is_refused && (is_untimed || interpreter->out_of_time() == 0)) {
    interpreter->serve_event();
    LARCH_CHECK(!is_untimed);  // It would go on without its names.
  }
  running.timeout = nullptr;
  return granted;
}

}  // namespace

void guard_lock_commands(const Interpreter& this_interpreter) {
  interpreter = &this_interpreter;
  interpreter->before(Operation::unlock_all, [](Call& call) { begin(call.frame); });
  interpreter->before(Operation::begin_locks, [](Call& call) {
    const SignalsPostponed postponed;
    begin(call.frame);
    unfinished.push_back({.frame = call.frame});
  });
  interpreter->before(Operation::name_lock, add_name);
  for (const Operation operation : {Operation::lock, Operation::add_lock, Operation::unlock,
                                    Operation::zallocate, Operation::zdeallocate}) {
    interpreter->before(operation, [operation](Call& call) {
      check_has_all_names(call.frame);
      const SignalsPostponed postponed;
      const size_t repeats = unfinished.empty() ? 0 : most_repeats(unfinished.back().names);
      forget_deeper_than(call.frame + 1);
      running = {.operation = operation, .place = {call.frame, call.return_address}, .most_repeats = repeats};
      ++number;
      call.target = reinterpret_cast<void*>(finish);
    });
  }
  interpreter->engine().before(interpreter->engine().long_jump(), on_jump);
  for (const Operation operation : {Operation::zgoto_level, Operation::zgoto_label})
    interpreter->before(operation, [](Call&) { interrupted.reset(); });
  after_each_handler([](int /*signal*/) {
    running.has_interrupt = interpreter->has_job_interrupt();
    // A timer that an earlier command left running would end the wait, and the program would go on.
    if (running.is_untimed) interpreter->out_of_time() = 0;
  });
}

uint64_t lock_command_number() { return number; }

size_t most_repeats_of_a_name() { return running.most_repeats; }

Instant lock_deadline() {
  constexpr double kLongest = 1e9;
  if (!interpreter->engine().is_yottadb() || running.timeout == nullptr) return kNever;
  return running.began + duration_of(std::clamp(running.timeout->number(), 0.0, kLongest));
}

bool lock_must_end() {
  if (BootClock::now() >= lock_deadline()) interpreter->out_of_time() = 1;
  return (!running.is_untimed && interpreter->out_of_time() != 0) || interpreter->has_job_interrupt();
}

void on_lock_refused() { running.is_refused = true; }

// The engine would drop its record of that name, and so the only way to free it.
void on_failure_after_local_wait() {
  running.may_keep_local_name = true;
  hide_local_locks();
}

}  // namespace larch::gtm
