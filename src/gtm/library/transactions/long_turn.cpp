#include "gtm/library/transactions/long_turn.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "gtm/library/engine/signals.h"

namespace larch::gtm {
namespace {

Process* process = nullptr;
Instant end_of_turn;  // Zero if there is none.
decltype(&::write) next_write = nullptr;
decltype(&::send) next_send = nullptr;

bool has_long_turn() { return end_of_turn != Instant{} && !process->is_forked(); }
Instant end_if_idle() { return std::min(end_of_turn, BootClock::now() + kLongestClaim); }

// For good, since a program may wait by asking again and again.
void before_input() {
  if (!has_long_turn()) return;
  const SignalsPostponed postponed;
  begin_long_turn(end_if_idle());
}

void keep_until(Instant end) {
  if (!has_long_turn()) return;
  const SignalsPostponed postponed;
  process->keep_turn_until(end);
}

template <auto& Next, class... Arguments>
ssize_t put_out(Arguments... arguments) {
  const OutputMayBlock blocked;
  return Next(arguments...);
}

bool is_file(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

}  // namespace

OutputMayBlock::OutputMayBlock() { keep_until(end_if_idle()); }

OutputMayBlock::~OutputMayBlock() { keep_until(end_of_turn); }

void begin_long_turn(Instant end) { process->keep_turn_until(end_of_turn = end); }

void end_long_turn() {
  if (has_long_turn()) begin_long_turn({});
}

void guard_long_turn(Process& this_process) {
  process = &this_process;
  const Engine& engine = process->engine();
  next_write = engine.redirect("write", put_out<next_write, int, const void*, size_t>);
  next_send = engine.redirect("send", put_out<next_send, int, const void*, size_t, int>);
  engine.before("read", [](Call& call) {
    if (has_long_turn() && !is_file(call.argument<int>(0))) before_input();
  });
  engine.before("poll", [](Call& call) {
    if (has_long_turn() && call.argument<nfds_t>(1) > 0 && (call.argument<pollfd*>(0)->events & POLLIN) != 0)
      before_input();
  });
  if (engine.has_import("select")) {
    engine.before("select", [](Call& call) {
      if (call.argument<void*>(1) != nullptr) before_input();
    });
  }
  engine.before("fork", [](Call&) { before_input(); });  // The child may be an editor.
}

}  // namespace larch::gtm
