#include "gtm/library/rewind/rewind.h"

#include <fmt/core.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <system_error>

#include "base/check.h"
#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/barriers.h"
#include "gtm/library/rewind/heap.h"
#include "gtm/library/rewind/libraries.h"
#include "gtm/library/rewind/rivals.h"
#include "gtm/library/rewind/segments.h"
#include "gtm/library/rewind/settle.h"
#include "gtm/library/rewind/survivors.h"
#include "gtm/library/rewind/watchdog.h"

extern "C" void* __libc_stack_end;

namespace larch::gtm::rewind {
namespace {

constexpr size_t kLargestStack = 1 << 20;

struct Checkpoint {
  std::atomic<bool> exists = false;
  ucontext_t registers{};
  std::vector<uint8_t> stack;
  int error_number = 0;
  bool shuts_out_input = false;
  bool shuts_out_routines = false;
};

// The engine runs on after static objects have been destroyed.
Checkpoint& saved = *new Checkpoint;
const Interpreter* interpreter = nullptr;
Image* image = nullptr;
Owner* owner = nullptr;
std::string_view forbidden = "runs are switched off";
bool is_open = false;
volatile bool has_gone_back = false;

std::vector<State*>& states() {
  static auto& all = *new std::vector<State*>;
  return all;
}

uint8_t* stack_end() { return static_cast<uint8_t*>(__libc_stack_end); }

bool is_on_first_stack() {
  return static_cast<size_t>(stack_end() - static_cast<uint8_t*>(__builtin_frame_address(0))) <=
         kLargestStack;
}

void forbid_after(const std::system_error& error) {
  forbid(*new std::string(fmt::format("the system refuses what a rewind needs ({})", error.what())));
}

void open() {
  const SignalsPostponed postponed;
  is_open = true;
  try {
    image->open();
    open_watchdog();
  } catch (const std::system_error& error) {
    forbid_after(error);
  }
}

// Only a lack of memory can make it fail. Whatever has not been made final then ends with the process.
void or_exit(const auto& work) try { work(); } catch (const std::exception& error) {
  fmt::print(stderr, "%LARCH-F-REWIND, this process's memory can't be saved or restored: {}\n", error.what());
  ::_exit(EXIT_FAILURE);
}

void restore_stack() {
  std::memcpy(stack_end() - saved.stack.size(), saved.stack.data(), saved.stack.size());
  ::setcontext(&saved.registers);
}

}  // namespace

void prepare(const Interpreter& this_interpreter, const Settings& settings, bool is_mumps) {
  if (!settings.runs) return;
  forbidden = {};
  if (!is_mumps) return forbid("a program that calls in to M does its own output");
  const Engine& engine = this_interpreter.engine();
  if (settings.has_failed_proof) return forbid("`larch gtm-env` could not show that this engine rewinds");
  if (engine.has_thread_locals()) return forbid("the engine has variables for each thread");
  try {
    image = new Image(engine.writable_pages());
  } catch (const std::system_error& error) {
    return forbid_after(error);
  }
  interpreter = &this_interpreter;
  watch_segments(engine);
  serve_memory(engine, *image, catch_last_quit);
  watch_libraries(*interpreter);
  prepare_watchdog(engine, image->room(Image::kCode));
  // The library answers most of these itself, and passes on only the rest.
  for (const std::string_view name : {"sendmsg", "recv"})
    engine.before(name, [name](Call&) { barrier(name); });
  // What a handler has interrupted may be past its barrier.
  after_each_handler([](int /*signal*/) { has_checkpoint() ? barrier("handler") : note_input(); });
  ::pthread_atfork([] { image->before_fork(); }, [] { image->after_fork(false); },
                   [] {
                     image->after_fork(true);
                     owner = nullptr;
                     forbid("the process is a forked copy");
                   });
}

void enclose() {
  if (is_prepared()) raise_barriers(*interpreter);
}

bool is_prepared() { return image != nullptr; }

void set_owner(Owner& new_owner) { owner = &new_owner; }

void keep(State& state) {
  LARCH_CHECK(!has_checkpoint());
  states().push_back(&state);
}

void forbid(std::string_view reason) {
  if (forbidden.empty()) forbidden = reason;
}

std::string_view why_impossible() {
  if (forbidden.empty() && !is_open) open();
  if (!forbidden.empty()) return forbidden;
  if (has_database_file()) return "it uses a local database file";
  if (is_beneath_call_out()) return "a call-out has called in to M";
  if (!is_on_first_stack()) return "M is running on another stack, or a very deep one";
  return find_rival(interpreter->engine());
}

// Memory that others write is read with no call.
bool sees_all_inputs() { return !has_shared_memory() && why_impossible().empty(); }

bool has_checkpoint() { return saved.exists.load(std::memory_order_relaxed); }

Duration cost_of_checkpoint() { return is_prepared() ? image->cost_of_save() : 0s; }

[[gnu::noinline]] bool checkpoint() {
  LARCH_CHECK(are_signals_postponed() && owner != nullptr && why_impossible().empty());
  LARCH_CHECK(!has_checkpoint());
  saved.error_number = errno;
  has_gone_back = false;
  // The stack is copied below, so nothing that is used after a rewind may change in between.
  ::getcontext(&saved.registers);
  if (has_gone_back) {
    errno = saved.error_number;
    return true;
  }
  or_exit([&] {
    saved.stack.assign(reinterpret_cast<uint8_t*>(saved.registers.uc_mcontext.gregs[REG_RSP]), stack_end());
    image->save();
    saved.exists = true;
    for (State* state : states()) state->save();
    note_variables();
  });
  errno = saved.error_number;
  return false;
}

void go_back() {
  LARCH_CHECK(are_signals_postponed() && has_checkpoint());
  or_exit([&] {
    image->restore();
    for (State* state : states()) state->restore();
    report_survivors();
  });
  has_gone_back = true;
  saved.shuts_out_input = saved.shuts_out_routines = false;

  // The stack can't be written over while it is in use.
  static std::array<uint8_t, 16 << 10> side_stack;
  static ucontext_t aside;
  ::getcontext(&aside);
  sigfillset(&aside.uc_sigmask);
  aside.uc_stack = {.ss_sp = side_stack.data(), .ss_size = side_stack.size()};
  ::makecontext(&aside, restore_stack, 0);
  ::setcontext(&aside);
  std::abort();
}

void drop() {
  LARCH_CHECK(are_signals_postponed());
  if (!has_checkpoint()) return;
  saved.exists = false;
  saved.shuts_out_input = saved.shuts_out_routines = false;
  or_exit([] {
    for (State* state : states()) state->drop();
  });
}

void shed_memory() {
  static Instant next;
  if (!is_open || !forbidden.empty() || has_checkpoint() || BootClock::now() < next) return;
  next = BootClock::now() + 1s;
  or_exit([] { image->shed(); });
  ::malloc_trim(0);
  if (!is_on_first_stack()) return;
  // The kernel maps nothing else so near below the stack.
  constexpr size_t kKept = 16 << 10;
  constexpr size_t kShed = 512 << 10;
  auto* const frame = static_cast<uint8_t*>(__builtin_frame_address(0));
  ::madvise(frame - reinterpret_cast<uintptr_t>(frame) % kPage - kKept - kShed, kShed, MADV_DONTNEED);
}

void settle(Cause cause, std::string_view what) {
  const SignalsPostponed postponed;
  if (!has_checkpoint()) return;
  owner->must_settle(cause, what);
  LARCH_CHECK(!has_checkpoint() || cause == Cause::signal || cause == Cause::deadline);
}

void note_input() {
  if (owner != nullptr) owner->on_input();
}

void barrier(std::string_view what) {
  output_barrier(what);
  note_input();
}

void output_barrier(std::string_view what) {
  if (owner == nullptr) return;
  // A handler that was waiting may take another checkpoint.
  while (has_checkpoint()) settle(Cause::barrier, what);
  owner->after_barrier();
}

void shut_out_input() {
  saved.shuts_out_input = has_checkpoint();
  shut_out_routines();
}

void shut_out_routines() {
  if (has_checkpoint() && !std::exchange(saved.shuts_out_routines, true)) or_exit(hide_routine_versions);
}

void before_timer() { saved.shuts_out_input ? barrier("clock") : note_input(); }

void before_clock() {
  if (planted(Bug::rewind_hides_clock)) return;
  const auto is_allowed = [] {
    const SignalsPostponed postponed;
    return !has_checkpoint() || owner->allows_clock(saved.shuts_out_input);
  };
  if (!is_allowed()) output_barrier("clock");
}

void after_clock(int64_t second) {
  if (owner != nullptr) owner->after_clock(second);
}

void before_routines() { saved.shuts_out_routines ? barrier("routine") : note_input(); }

}  // namespace larch::gtm::rewind
