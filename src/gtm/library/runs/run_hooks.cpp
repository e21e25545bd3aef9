// Where the engine calls on Runs.
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "gtm/library/engine/signals.h"
#include "gtm/library/locks/lock_commands.h"
#include "gtm/library/runs/runs.h"

namespace larch::gtm {
namespace {

void (*next_get_special)(int, Value*) = nullptr;
int horolog_special = 0;
int timeout_special = 0;
// The engine reads the clock alike for $HOROLOG, for $ZUT and for itself.
bool shows_only_seconds = false;

void get_special(int variable, Value* value) {
  if (variable == timeout_special) rewind::before_timer();
  shows_only_seconds = variable == horolog_special;
  next_get_special(variable, value);
  shows_only_seconds = false;
}

}  // namespace

Duration clock_resolution() { return shows_only_seconds ? Duration(1s) : 1us; }

void Runs::intercept_commands(const std::function<bool()>& holds_locks) {
  if (!is_enabled()) return;
  const Interpreter& interpreter = process_.interpreter();
  rewind::keep_values(shows_only_seconds);
  timeout_special = interpreter.layout().timeout_special;
  horolog_special = interpreter.layout().horolog_special;
  next_get_special = interpreter.replace(Operation::get_special, get_special);
  const Hook on_lock = [this](Call&) {
    const SignalsPostponed postponed;
    before_lock();
    count_call();
  };
  for (const Operation operation : {Operation::lock, Operation::add_lock, Operation::zallocate})
    interpreter.before(operation, on_lock);
  for (const Operation operation : {Operation::unlock, Operation::unlock_all, Operation::zdeallocate}) {
    interpreter.before(operation, [=](Call& call) {
      if (holds_locks()) on_lock(call);
    });
  }
  before_lock_retries([this] { before_lock_again(); });
  process_.engine().before(process_.engine().long_jump(), [this](Call&) {
    const SignalsPostponed postponed;
    on_jump();
  });
  interpreter.before(Operation::begin_locks, [this](Call&) {
    const SignalsPostponed postponed;
    before_lock_names();
  });
  for (const Operation operation :
       {Operation::hang, Operation::read, Operation::read_length, Operation::read_character}) {
    interpreter.before(operation, [](Call&) {
      const SignalsPostponed postponed;
      rewind::shed_memory();
    });
  }
  // These follow their barriers, which let the output out.
  for (const Operation operation :
       {Operation::read, Operation::read_length, Operation::read_character, Operation::control})
    interpreter.before(operation, [this](Call&) { output_.on_heard(); });
  // The edge of a lock's exchange.
  process_.engine().before("recv", [this](Call&) {
    const SignalsPostponed postponed;
    at_edge();
  });
}

void Runs::intercept_output() {
  if (!rewind::is_prepared()) return;
  static Runs* const runs = this;
  static constexpr auto kHeard = [](ssize_t written) {
    if (written < 0 && errno != EINTR && errno != EAGAIN) runs->output_.on_heard();
    return written;
  };
  after_each_handler([](int signal) {
    if (signal == SIGHUP) runs->output_.on_heard();
  });
  const Engine& engine = process_.engine();
  engine.before("tcgetattr", [](Call& call) {
    const SignalsPostponed postponed;
    runs->output_.on_line_used(call.argument<int>(0));
  });
  static decltype(&::write) const next_write = engine.redirect(
      "write", +[](int descriptor, const void* bytes, size_t size) -> ssize_t {
        return runs->holds(descriptor, {static_cast<const char*>(bytes), size})
                   ? static_cast<ssize_t>(size)
                   : kHeard(next_write(descriptor, bytes, size));
      });
  static decltype(&::send) const next_send = engine.redirect(
      "send", +[](int descriptor, const void* bytes, size_t size, int flags) -> ssize_t {
        return (flags & ~MSG_NOSIGNAL) == 0 &&
                       runs->holds(descriptor, {static_cast<const char*>(bytes), size})
                   ? static_cast<ssize_t>(size)
                   : kHeard(next_send(descriptor, bytes, size, flags));
      });
}

}  // namespace larch::gtm
