#include "base/threads/spinner.h"

#include <sched.h>

#include <utility>

#include "base/threads/cores.h"

namespace larch {
namespace {

constexpr size_t kFewestCores = 4;

}  // namespace

Spinner::Spinner(Duration limit)
    : limit_(limit > 0s && usable_cores() >= kFewestCores ? limit : Duration{}) {}

bool Spinner::yield_quickly(Instant& now) {
  sched_yield();
  const Instant before = std::exchange(now, BootClock::now());
  crowding_.note_yield(before, now);
  return !crowding_.is_resting(now);
}

}  // namespace larch
