#include "client/loop/exit_gate.h"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <thread>
#include <utility>

namespace larch::client {
namespace {

constexpr Duration kHold = 5s;
constexpr Duration kPatience = 1s;  // A running callback may be waiting for the thread that exits.

// None has a destructor. Each side writes its own before it reads the other's, so no callback slips through.
std::atomic<Instant> held_until{};
std::atomic<int> running = 0;
thread_local int running_here = 0;

void hold_callbacks() {
  const Instant now = BootClock::now();
  Instant not_yet{};
  if (!held_until.compare_exchange_strong(not_yet, now + kHold)) return;
  while (running > running_here && BootClock::now() < now + kPatience) std::this_thread::sleep_for(100us);
}

// exit() destroys its own thread's thread_locals before any static, whereas an atexit handler runs after the
// statics that are younger than itself. Only for the main thread does the end of those mean an exit.
bool watch_main_thread() noexcept {
  struct Watch {
    ~Watch() { hold_callbacks(); }
  };
  if (::gettid() != ::getpid()) return false;
  thread_local const Watch kWatch;
  return true;
}

// Other threads may make all the clients.
[[maybe_unused]] const bool kWatchedFromStart = watch_main_thread();

}  // namespace

void watch_for_exit() {
  watch_main_thread();
  [[maybe_unused]] static const int kAtExit = std::atexit(hold_callbacks);
  [[maybe_unused]] static const int kAtFork =
      ::pthread_atfork(nullptr, nullptr, [] { running = running_here; });
}

bool run_unless_exiting(std::function<void()>& callback) {
  ++running;
  const Instant until = held_until;
  const bool may_run = until == Instant{} || BootClock::now() >= until;
  if (may_run) {
    ++running_here;
    std::exchange(callback, nullptr)();
    --running_here;
  }
  --running;
  return may_run;
}

Instant callbacks_held_until() { return held_until; }

}  // namespace larch::client
