#include "gtm/library/rewind/watchdog.h"

#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>

#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/alarm.h"
#include "gtm/library/rewind/libraries.h"
#include "gtm/library/rewind/segments.h"
#include "gtm/library/rewind/settle.h"

namespace larch::gtm::rewind {
namespace {

using Action = struct sigaction;

constexpr int kBark = 61;  // A real-time signal, which the engine ignores.
constexpr std::array kFaults{SIGSEGV, SIGBUS, SIGFPE, SIGILL};
// Until the next try to catch the engine in its own code. The library may be waiting out an outage, so
// that one doubles.
constexpr Duration kRetryInLibc = 50us;
constexpr Duration kRetryInLibrary = 500us;
constexpr Duration kLongestRetry = 32ms;
constexpr Duration kRetryInWait = 1h;  // Its end brings the next.

const Engine* watched_engine = nullptr;
Memory compiled;
pid_t thread = 0;
timer_t timer{};
Instant deadline = kNever;
std::atomic<Instant> barks_at = kNever;
Duration retry_in_library = kRetryInLibrary;
std::atomic<bool> has_news = false;

// It is relative, since a preloaded library may shift the clock, and each bark would then start the next.
void set_timer(Instant when) {
  const Duration time = when == kNever ? 0s : std::max<Duration>(when - BootClock::now(), 1ns);
  const itimerspec setting{.it_value = {time / 1s, time % 1s / 1ns}};
  barks_at = when;
  ::timer_settime(timer, 0, &setting, nullptr);
  // A handler that came in between wanted it sooner.
  if (const Instant wanted = barks_at; wanted < when) set_timer(wanted);
}

void bark_in_time() {
  if (const Instant next = std::min(deadline, deferred_alarm()); next < barks_at.load()) set_timer(next);
}

void look_again(Duration after) {
  has_news = true;
  if (const Instant when = BootClock::now() + after; when < barks_at.load()) set_timer(when);
}

std::string_view name_of(int signal) {
  switch (signal) {
    case SIGALRM:
      return "SIGALRM";
    case SIGINT:
      return "SIGINT";
    case SIGTERM:
      return "SIGTERM";
    case SIGUSR1:
      return "SIGUSR1";
    case SIGSEGV:
      return "SIGSEGV";
    default:
      return "signal";
  }
}

int waiting_signal() {
  if (const int signal = first_postponed_signal()) return signal;
  return deferred_alarm() != kNever && BootClock::now() >= deferred_alarm() ? SIGALRM : 0;
}

// A loop over long strings is hardly ever anywhere else. These keep nothing on the stack.
bool is_in_string_function(uintptr_t code) {
  constexpr uintptr_t kLongest = 2048;
  return std::ranges::any_of(watched_engine->imports(), [&](const Engine::Import& import) {
    return import.name.starts_with("mem") && code - reinterpret_cast<uintptr_t>(*import.slot) < kLongest;
  });
}

// Elsewhere in libc, or in ICU, a lock may be held or a heap half changed.
bool is_safe(const void* context) {
  const auto& registers = static_cast<const ucontext_t*>(context)->uc_mcontext.gregs;
  const auto code = static_cast<uintptr_t>(registers[REG_RIP]);
  const auto* address = reinterpret_cast<const void*>(code);
  return watched_engine->is_code(code) || contains(compiled, address) || is_in_m_library(address) ||
         (is_in_string_function(code) &&
          watched_engine->is_code(*reinterpret_cast<uintptr_t*>(registers[REG_RSP]))) ||
         planted(Bug::rewind_inside_libc);
}

void on_interruption(void* context) {
  if (!has_checkpoint()) return;
  if (::gettid() != thread)
    return void(::tgkill(::getpid(), thread, kBark));  // A call-out may have left one.
  const bool is_in_library = are_signals_postponed();
  const SignalsPostponed postponed;
  if (is_in_library)
    return look_again(std::exchange(retry_in_library, std::min(2 * retry_in_library, kLongestRetry)));
  if (!is_safe(context)) return look_again(kRetryInLibc);
  has_news = true;
  safe_point();
}

void on_bark(int /*signal*/, siginfo_t* /*detail*/, void* context) {
  barks_at = kNever;
  on_interruption(context);
}

// Once the checkpoint has been dropped, the same instruction either succeeds or reaches the engine's handler.
void on_fault(int signal, siginfo_t* detail, void* /*context*/) {
  const bool was_sent = detail->si_code <= 0;
  const bool is_engines = ::gettid() == thread;
  if (is_engines && !was_sent && is_in_guarded_segment(detail->si_addr)) return barrier("relink");
  if (is_engines && !are_signals_postponed()) {
    settle(Cause::fault, name_of(signal));
  } else {
    (void)std::signal(signal, SIG_DFL);  // The library is in no state to settle anything.
  }
  if (was_sent) (void)std::raise(signal);
}

void handle(int signal, void (*handler)(int, siginfo_t*, void*), int flags, Action* old) {
  Action action{};
  action.sa_sigaction = handler;
  // One of the engine's handlers may run inside it and never return, which would leave the signal blocked.
  action.sa_flags = SA_SIGINFO | SA_NODEFER | flags;
  ::sigaction(signal, &action, old);
}

class Watchdog final : public State {
 public:
  void save() override {
    retry_in_library = kRetryInLibrary;
    handle(kBark, on_bark, SA_RESTART, nullptr);  // A call-out may have reset it.
    for (size_t index = 0; index < kFaults.size(); ++index)
      handle(kFaults[index], on_fault, SA_ONSTACK, &engine_actions_[index]);
    if (planted(Bug::rewind_passes_fault)) give_back_faults();
    if (!planted(Bug::rewind_loses_signal)) hold_signals(on_interruption);
    if (waiting_signal() != 0) look_again(kRetryInLibrary);
  }

  void restore() override {
    deadline = kNever;
    bark_in_time();
    if (waiting_signal() != 0) look_again(kRetryInLibrary);
  }

  void drop() override {
    hold_signals(nullptr);
    give_back_faults();
    deadline = kNever;
    has_news = false;
    if (barks_at.load() != kNever) set_timer(kNever);  // Or it would break one of the engine's waits.
  }

 private:
  void give_back_faults() const {
    for (size_t index = 0; index < kFaults.size(); ++index)
      ::sigaction(kFaults[index], &engine_actions_[index], nullptr);
  }

  std::array<Action, kFaults.size()> engine_actions_{};
};
Watchdog watchdog;

// For a fault that comes of a full stack. YottaDB runs all its handlers on one, if there is any.
void provide_signal_stack() {
  constexpr size_t kSize = 8 << 20;
  stack_t stack{};
  if (::sigaltstack(nullptr, &stack) == 0 && (stack.ss_flags & SS_DISABLE) == 0) return;
  stack = {
      .ss_sp = ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0),
      .ss_size = kSize};
  expect(stack.ss_sp != MAP_FAILED && ::sigaltstack(&stack, nullptr) == 0, "sigaltstack");
  ::madvise(stack.ss_sp, kSize, MADV_NOHUGEPAGE);
}

}  // namespace

void prepare_watchdog(const Engine& this_engine, Memory compiled_code) {
  watched_engine = &this_engine;
  compiled = compiled_code;
  defer_alarms(*watched_engine, bark_in_time);
  keep(watchdog);
}

void open_watchdog() {
  sigevent event{.sigev_signo = kBark, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = thread = ::gettid();
  expect(::timer_create(CLOCK_BOOTTIME, &event, &timer) == 0, "timer_create");
  sigset_t bark;
  sigemptyset(&bark);
  sigaddset(&bark, kBark);
  ::pthread_sigmask(SIG_UNBLOCK, &bark, nullptr);
  provide_signal_stack();
  // The engine installs a handler with its first timer, which would be a barrier in the first timed LOCK.
  constexpr int kMilliseconds = 1'000'000;
  watched_engine->function<void(void*, int, void*, int, void*)>("gtm_start_timer")(&timer, kMilliseconds,
                                                                                   nullptr, 0, nullptr);
  watched_engine->function<void(void*)>("gtm_cancel_timer")(&timer);
}

bool is_watchdog_blocked() {
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  return sigismember(&blocked, kBark) == 1;
}

void set_deadline(Instant when) {
  if (!has_checkpoint()) return;
  deadline = when;
  bark_in_time();
}

void on_long_wait(bool goes_on) {
  retry_in_library = goes_on ? kRetryInWait : kRetryInLibrary;
  if (!goes_on && has_news && has_checkpoint()) look_again(kRetryInLibrary);
}

bool has_waiting_signal() { return has_checkpoint() && waiting_signal() != 0; }

void safe_point() {
  if (!has_news.load(std::memory_order_relaxed)) return;
  has_news = false;
  retry_in_library = kRetryInLibrary;
  if (const int signal = waiting_signal()) settle(Cause::signal, name_of(signal));
  if (deadline != kNever && BootClock::now() >= deadline) {
    deadline = kNever;
    settle(Cause::deadline, "deadline");
  }
  if (has_waiting_signal()) return look_again(kRetryInLibrary);
  bark_in_time();
}

}  // namespace larch::gtm::rewind
