#include "gtm/library/engine/signals.h"

#include <semaphore.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <csignal>
#include <vector>

namespace larch::gtm {
namespace {

using Action = struct sigaction;

constexpr int kSignals = 32;  // GT.M has no handler for a real-time signal.
constexpr uint32_t kSuspending = (1U << SIGTSTP) | (1U << SIGTTIN) | (1U << SIGTTOU);

std::array<Action, kSignals> engine_actions;
std::array<siginfo_t, kSignals> details;
std::vector<void (*)(int)>& followers =
    *new std::vector<void (*)(int)>;  // It must outlast the exit handlers.
bool (*gate)(int, Instant) = nullptr;
Instant (*date_alarm)() = [] { return kNever; };
std::array<std::atomic<Instant>, kSignals> arrivals;  // Zero, except until a postponed signal is handled.
std::atomic<uint32_t> postponed = 0;                  // A bit for each signal.
// A host may call the engine from several threads, and the engine passes signals between them by itself.
[[gnu::tls_model("initial-exec")]] thread_local std::atomic<bool> postponing = false;
std::atomic<bool> told_to_stop = false;
std::atomic<void (*)(void*)> holder = nullptr;
sem_t wakening;  // A handler may post it.

// Returning from a fault's handler would only repeat the fault.
bool can_postpone(int signal) {
  return signal > 0 && signal < kSignals && signal != SIGSEGV && signal != SIGBUS && signal != SIGFPE &&
         signal != SIGILL && signal != SIGTRAP && signal != SIGABRT;
}

// Behind YottaDB's C API, Ctrl-C ends the process too.
uint32_t stopping_signals() {
  const bool is_fatal = engine_actions[SIGINT].sa_sigaction == engine_actions[SIGTERM].sa_sigaction;
  return (1U << SIGTERM) | (1U << SIGQUIT) | (is_fatal ? 1U << SIGINT : 0);
}

uint32_t mask_of(int signal) {
  return (1U << signal) | (signal == SIGUSR1 && is_job_interrupt(SIGUSR2) ? 1U << SIGUSR2 : 0);
}

Instant arrival_of(int signal) {
  const Instant rang = signal == SIGALRM ? date_alarm() : kNever;
  return rang != kNever ? rang : arrivals[signal].load();
}

int earliest_of(uint32_t signals) {
  int earliest = std::countr_zero(signals);
  for (; signals != 0; signals &= signals - 1) {
    if (const int next = std::countr_zero(signals); arrival_of(next) < arrival_of(earliest)) earliest = next;
  }
  return earliest;
}

void forget(uint32_t signals) {
  postponed &= ~signals;
  for (; signals != 0; signals &= signals - 1) arrivals[std::countr_zero(signals)] = Instant();
}

void on_signal(int signal, siginfo_t* detail, void* context) {
  const bool stops = (stopping_signals() & (1U << signal)) != 0;
  if (stops) told_to_stop = true;
  // As the kernel does with those that are pending.
  if (signal == SIGCONT) forget(kSuspending);
  if ((kSuspending & (1U << signal)) != 0) forget(1U << SIGCONT);
  if (arrivals[signal].load() == Instant()) arrivals[signal] = BootClock::now();
  if (!are_signals_postponed() && holder.load() == nullptr) {
    const Instant came = arrival_of(signal);
    arrivals[signal] = Instant();
    if (gate != nullptr && !stops && !gate(signal, came)) return;
    engine_actions[signal].sa_sigaction(signal, detail, context);
    for (const auto then : followers) then(signal);
    return;
  }
  details[signal] = *detail;
  postponed |= 1U << signal;
  end_doze();
  if (const auto on_held = holder.load()) on_held(context);
}

int install_handler(int signal, const Action* wanted, Action* old) {
  if (!can_postpone(signal)) return ::sigaction(signal, wanted, old);
  const Action before = engine_actions[signal];
  Action wrapped = wanted != nullptr ? *wanted : Action{};
  if (wrapped.sa_handler != SIG_DFL && wrapped.sa_handler != SIG_IGN) {
    engine_actions[signal] = wrapped;
    wrapped.sa_sigaction = on_signal;
    wrapped.sa_flags |= SA_SIGINFO;
  }
  const int outcome = ::sigaction(signal, wanted != nullptr ? &wrapped : nullptr, old);
  if (outcome == 0 && old != nullptr && old->sa_sigaction == on_signal) *old = before;
  return outcome;
}

// Only this thread's handlers read the flag, so only the compiler must keep the order.
bool set_postponing(bool value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const bool before = postponing.load(std::memory_order_relaxed);
  postponing.store(value, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return before;
}

// Through the kernel, so that each handler gets the mask and the sender's name that it would have had.
void raise_postponed(uint32_t wanted) {
  while (const uint32_t signals = postponed.load(std::memory_order_relaxed) & wanted) {
    if (holder.load() != nullptr) return;
    const int signal = earliest_of(signals);
    postponed &= ~(1U << signal);
    ::syscall(SYS_rt_tgsigqueueinfo, ::getpid(), ::gettid(), signal, &details[signal]);
  }
}

}  // namespace

void intercept_signal_handlers(const Engine& engine) {
  ::sem_init(&wakening, 0, 0);
  engine.redirect("sigaction", install_handler);
}

void before_each_handler(bool (*may_run)(int signal, Instant came)) { gate = may_run; }

void date_alarms_by(Instant (*rang)()) { date_alarm = rang; }

void after_each_handler(void (*then)(int signal)) { followers.push_back(then); }

SignalsPostponed::SignalsPostponed() : was_postponing_(set_postponing(true)), errno_(errno) {}

SignalsPostponed::~SignalsPostponed() {
  postpone_signals(was_postponing_);
  errno = errno_;
}

bool postpone_signals(bool on) {
  const bool before = set_postponing(on);
  if (!on) raise_postponed(~0U);
  return before;
}

bool are_signals_postponed() { return postponing.load(std::memory_order_relaxed); }

int first_postponed_signal() { return std::countr_zero(postponed.load()) % kSignals; }

bool is_job_interrupt(int signal) {
  return engine_actions[signal].sa_sigaction == engine_actions[SIGUSR1].sa_sigaction;
}

bool is_postponed(int signal) { return (postponed.load() & mask_of(signal)) != 0; }

bool has_postponed_other_than(std::initializer_list<int> signals) {
  uint32_t others = postponed.load();
  for (const int signal : signals) others &= ~mask_of(signal);
  return others != 0;
}

void hold_signals(void (*on_held)(void* context)) { holder = on_held; }

bool is_told_to_stop() { return told_to_stop; }

void run_postponed_handlers(int except) {
  const bool before = set_postponing(false);
  raise_postponed(~stopping_signals() & ~mask_of(except));
  set_postponing(before);
}

void doze(Duration longest) {
  const Duration end = std::chrono::steady_clock::now().time_since_epoch() + longest;
  const timespec time{.tv_sec = end / 1s, .tv_nsec = (end % 1s).count()};
  ::sem_clockwait(&wakening, CLOCK_MONOTONIC, &time);
}

void end_doze() {
  if (int posts = 0; ::sem_getvalue(&wakening, &posts) == 0 && posts <= 0) ::sem_post(&wakening);
}

}  // namespace larch::gtm
