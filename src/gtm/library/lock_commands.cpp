#include "gtm/library/lock_commands.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "gtm/library/signals.h"

namespace larch::gtm {
namespace {

using Finish = int(Value* timeout);

// A command whose arguments are being worked out, which may take any M code. An error may have abandoned it.
struct Unfinished {
  uintptr_t frame = 0;
  size_t names = 0;
  bool lost_names = false;
};

// The command that has its names, and is taking or freeing them.
struct Running {
  Operation operation = Operation::lock;
  size_t remote_names = 0;
  bool is_untimed = false;
  bool must_fail = false;
};

const Interpreter* interpreter = nullptr;
std::vector<Unfinished>& unfinished = *new std::vector<Unfinished>;  // The innermost is last.
Running running;
bool has_returned = true;
uint64_t number = 0;
void* hidden_locks = nullptr;

void forget_deeper_than(uintptr_t frame) {
  while (!unfinished.empty() && unfinished.back().frame < frame) unfinished.pop_back();
}

// The engine has one list of names, and each command empties it.
void begin(uintptr_t frame) {
  forget_deeper_than(frame + 1);
  for (Unfinished& outer : unfinished) outer.lost_names = outer.names > 0;
  // After an error from a server, the engine would take this command for a nested one.
  if (!std::exchange(has_returned, true)) interpreter->local_names() = 0;
  ++number;
}

// Raises BADLOCKNEST, as the engine does for local names.
void check_has_all_names(uintptr_t frame) {
  forget_deeper_than(frame);
  if (unfinished.empty() || !unfinished.back().lost_names) return;
  unfinished.pop_back();
  interpreter->local_names() = 1;
  interpreter->original<void()>(Operation::begin_locks)();
}

void on_leaving() {
  running.is_untimed = false;
  if (hidden_locks != nullptr) interpreter->local_locks() = std::exchange(hidden_locks, nullptr);
}

int finish(Value* timeout) {
  const uint16_t local_names = interpreter->local_names();
  // With no local name, the engine takes it for the command that frees every ZALLOCATE.
  if (running.operation == Operation::zdeallocate && running.remote_names > 0 && local_names == 0)
    hidden_locks = std::exchange(interpreter->local_locks(), nullptr);
  running.is_untimed = timeout->is_number() && timeout->high_digits() == interpreter->layout().no_timeout;
  has_returned = false;
  const int granted = interpreter->original<Finish>(running.operation)(timeout);
  has_returned = true;
  on_leaving();
  if (!running.must_fail || granted == 0) return granted;
  interpreter->local_names() = local_names;
  const bool marks = running.operation == Operation::zallocate;
  interpreter->original<Finish>(marks ? Operation::zdeallocate : Operation::unlock)(timeout);
  return 0;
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
  interpreter->before(Operation::name_lock, [](Call& call) {
    check_has_all_names(call.frame);
    if (!unfinished.empty()) ++unfinished.back().names;
  });
  for (const Operation operation : {Operation::lock, Operation::add_lock, Operation::unlock,
                                    Operation::zallocate, Operation::zdeallocate}) {
    interpreter->before(operation, [operation](Call& call) {
      check_has_all_names(call.frame);
      const size_t names = unfinished.empty() ? 0 : unfinished.back().names;
      forget_deeper_than(call.frame + 1);
      running = {.operation = operation,
                 .remote_names = names - std::min<size_t>(names, interpreter->local_names())};
      ++number;
      call.target = reinterpret_cast<void*>(finish);
    });
  }
  interpreter->engine().before("__longjmp_chk", [](Call&) { on_leaving(); });  // How each error leaves.
  // A timer that an earlier command left running would end the wait, and the program would go on.
  after_each_handler([](int /*signal*/) {
    if (running.is_untimed) interpreter->out_of_time() = 0;
  });
}

uint64_t lock_command_number() { return number; }

size_t lock_names_given() { return running.remote_names; }

bool lock_has_timed_out() { return !running.is_untimed && interpreter->out_of_time() != 0; }

bool is_lock_failing() { return running.must_fail; }

// One local name must be the one that it waited for. Of several, ZDEALLOCATE might free one that it had
// before.
bool fail_after_local_names() {
  return running.must_fail = running.operation != Operation::zallocate || interpreter->local_names() == 1;
}

}  // namespace larch::gtm
