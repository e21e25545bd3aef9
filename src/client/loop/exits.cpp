#include "client/loop/exits.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <utility>
#include <vector>

#include "client/loop/completions.h"
#include "client/loop/undisturbed.h"

namespace larch::client {
namespace {

// For the cluster's answers, and then for each callback, which may be waiting for the thread that exits.
constexpr Duration kPatience = 1s;
constexpr Duration kPause = 200us;
// At a program's threads. Each of thousands of sessions asks at every ping.
constexpr Duration kBetweenLooks = 100ms;

struct Registry {
  Mutex mutex;
  std::vector<std::weak_ptr<Completions>> queues ABSL_GUARDED_BY(mutex);
  bool exiting ABSL_GUARDED_BY(mutex) = false;
};

// Never destroyed. A forked child has a new one, since its parent's threads are gone.
Registry*& registry() {
  static auto* current = new Registry;
  return current;
}

std::vector<std::shared_ptr<Completions>> begin_exit() {
  const SignalsHeld uninterrupted;
  Registry& all = *registry();
  const MutexLock lock(all.mutex);
  all.exiting = true;
  std::vector<std::shared_ptr<Completions>> queues;
  for (const auto& weak : std::exchange(all.queues, {})) {
    if (auto queue = weak.lock()) queues.push_back(std::move(queue));
  }
  return queues;
}

void finish_callbacks() {
  using Stage = Completions::Stage;
  const CancelsHeld uncancelled;
  const std::vector<std::shared_ptr<Completions>> queues = begin_exit();
  uint64_t finished = 0;
  const auto any_owes = [&] {
    const SignalsHeld uninterrupted;
    finished = 0;
    for (const auto& queue : queues) finished += queue->finished();
    return std::ranges::any_of(queues, &Completions::owes_early_callback);
  };
  Instant deadline = BootClock::now() + kPatience;
  for (const Stage stage : {Stage::draining, Stage::ending, Stage::ended}) {
    for (const auto& queue : queues) {
      const SignalsHeld uninterrupted;
      queue->enter(stage);
    }
    if (stage == Stage::ending) deadline = BootClock::now() + kPatience;
    for (uint64_t before = finished; any_owes(); before = finished) {
      // No more are added by now, so this ends.
      if (stage == Stage::ending && finished != before) deadline = BootClock::now() + kPatience;
      if (BootClock::now() >= deadline) break;
      std::this_thread::sleep_for(kPause);
    }
  }
}

// By the last look. A report of what that did to its lease then doesn't bring it back to life.
std::atomic<bool> had_program_ended = false;

std::vector<Completions::Rest> resting_threads() {
  const SignalsHeld uninterrupted;
  Registry& all = *registry();
  MutexLock lock(all.mutex);
  const auto queues = all.queues;
  lock.unlock();
  std::vector<Completions::Rest> resting;
  for (const auto& weak : queues) {
    const auto queue = weak.lock();
    if (const auto rest = queue ? queue->rest(had_program_ended) : std::nullopt) resting.push_back(*rest);
  }
  return resting;
}

// Unless the main thread loads the library or makes a client, it can't be watched.
std::atomic<bool>& may_main_thread_have_ended() {
  static std::atomic<bool> may_have = true;
  return may_have;
}

// exit() destroys its own thread's thread_locals before any static, whereas an atexit handler runs after the
// statics that are younger than itself. Only for the main thread does the end of those mean an exit.
bool watch_main_thread() noexcept {
  struct Watch {
    Watch() {  // pthread_exit runs only such a destructor there.
      pthread_key_t key{};
      may_main_thread_have_ended() =
          ::pthread_key_create(&key, [](void* /*mark*/) { may_main_thread_have_ended() = true; }) != 0 ||
          ::pthread_setspecific(key, &may_main_thread_have_ended()) != 0;
    }
    ~Watch() { finish_callbacks(); }
  };
  if (::gettid() != ::getpid()) return false;
  thread_local const Watch kWatch;
  return true;
}

// Other threads may make all the clients.
[[maybe_unused]] const bool kWatchedFromStart = watch_main_thread();

}  // namespace

bool may_have_program_thread() try {
  const std::vector<Completions::Rest> resting = resting_threads();
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    if (std::ranges::count(resting, std::stoi(task.path().filename()), &Completions::Rest::thread) > 0)
      continue;
    std::string status;
    std::getline(std::ifstream(task.path() / "stat"), status);
    if (status.find(kThreadName) == std::string::npos && status.find(") Z ") == std::string::npos)
      return true;
  }
  return resting_threads() != resting;
} catch (const std::exception&) {
  return true;
}

bool has_program_ended() {
  static std::atomic<Instant> next_look;
  if (!may_main_thread_have_ended()) return had_program_ended = false;
  if (BootClock::now() >= next_look.load()) {
    had_program_ended = !may_have_program_thread();
    next_look = BootClock::now() + kBetweenLooks;
  }
  return had_program_ended;
}

void watch_for_exit() {
  watch_main_thread();
  registry();
  [[maybe_unused]] static const int kAtExit = std::atexit(finish_callbacks);
  [[maybe_unused]] static const int kAtFork =
      ::pthread_atfork(nullptr, nullptr, [] { registry() = new Registry; });
}

bool finish_at_exit(std::weak_ptr<Completions> completions) {
  Registry& all = *registry();
  const MutexLock lock(all.mutex);
  if (all.exiting) return false;
  std::erase_if(all.queues, [](const auto& queue) { return queue.expired(); });
  all.queues.push_back(std::move(completions));
  return true;
}

}  // namespace larch::client
