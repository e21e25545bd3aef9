#include "base/spinner.h"

#include <sched.h>

#include <utility>

#include "base/cores.h"

namespace larch {
namespace {

constexpr size_t kFewestCores = 4;
constexpr Duration kSlowYield = 100us;
// Slow yields may take one part in this many of a thread's time, and that much at once.
constexpr int kLossShare = 10;
constexpr Duration kMostLostAtOnce = 8ms;

}  // namespace

Spinner::Spinner(Duration limit)
    : limit_(limit > 0s && usable_cores() >= kFewestCores ? limit : Duration{}) {}

// A thread that yields to a busy one waits out its whole turn, where one that slept would be woken at once.
bool Spinner::yield_quickly(Instant& now) {
  sched_yield();
  const Instant before = std::exchange(now, BootClock::now());
  if (now - before < kSlowYield) return true;
  losses_repaid_ = std::max(losses_repaid_, before) + kLossShare * std::min(now - before, kMostLostAtOnce);
  if (losses_repaid_ <= now + kLossShare * kMostLostAtOnce) return true;
  crowded_until_ = losses_repaid_;
  return false;
}

}  // namespace larch
