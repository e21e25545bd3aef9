#include "base/spinner.h"

#include <sched.h>

#include <utility>

namespace larch {
namespace {

constexpr size_t kFewestCores = 4;
constexpr Duration kSlowYield = 100us;
constexpr Duration kLeastCrowded = 2ms;
constexpr Duration kMostCrowded = 256ms;

}  // namespace

size_t usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

Spinner::Spinner(Duration limit) : limit_(usable_cores() >= kFewestCores ? limit : Duration{}) {}

// A thread that yields to a busy one waits out its whole turn, where one that slept would be woken at once.
bool Spinner::yield_quickly(Instant& now) {
  sched_yield();
  const Instant before = std::exchange(now, BootClock::now());
  if (now - before < kSlowYield) return true;
  const bool again = now < crowded_until_ + 4 * crowded_for_;
  crowded_for_ = again ? std::min(2 * crowded_for_, kMostCrowded) : kLeastCrowded;
  crowded_until_ = now + crowded_for_;
  return false;
}

}  // namespace larch
