#include "gtm/library/rewind/rivals.h"

#include <dlfcn.h>
#include <sys/stat.h>

#include <csignal>

#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/watchdog.h"

namespace larch::gtm::rewind {
namespace {

bool must_look = true;

bool has_other_thread() {
  constexpr nlink_t kOwnThreads = 2;  // The engine's and the client's.
  constexpr nlink_t kLinksOfEmptyFolder = 2;
  struct stat threads {};
  return ::stat("/proc/self/task", &threads) != 0 || threads.st_nlink > kLinksOfEmptyFolder + kOwnThreads;
}

const link_map* library_of(void* code) {
  dl_find_object found{};
  return ::_dl_find_object(code, &found) == 0 ? found.dlfo_link_map : nullptr;
}

bool has_other_handler(const Engine& engine) {
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction action {};
    ::sigaction(signal, nullptr, &action);
    if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) continue;
    if (is_foreign(engine, reinterpret_cast<void*>(action.sa_handler))) return true;
  }
  return false;
}

}  // namespace

bool is_foreign(const Engine& engine, void* code) {
  return !engine.is_code(reinterpret_cast<uintptr_t>(code)) &&
         library_of(code) != library_of(reinterpret_cast<void*>(library_of));
}

void note_foreign_call() { must_look = true; }

std::string_view find_rival(const Engine& engine) {
  if (!must_look) return {};
  const SignalsPostponed postponed;
  if (has_other_thread()) return "another library has started a thread";
  if (has_other_handler(engine)) return "another library handles a signal";
  if (is_watchdog_blocked()) return "another library has blocked the signal that ends a run";
  must_look = false;
  return {};
}

}  // namespace larch::gtm::rewind
