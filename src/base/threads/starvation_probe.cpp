#include "base/threads/starvation_probe.h"

#include <algorithm>
#include <ctime>
#include <fstream>
#include <utility>

#include "base/threads/cores.h"
#include "base/threads/workers.h"

namespace larch {
namespace {

constexpr Duration kNap = 10ms;  // A far longer one would sleep through most of what is stolen.
constexpr int kNapsInPeriod = 10;

// Zero if the kernel doesn't count it.
Duration time_queued(std::ifstream& statistics) {
  int64_t ran = 0;
  int64_t waited = 0;
  statistics.clear();
  statistics.seekg(0) >> ran >> waited;
  return std::chrono::nanoseconds(waited);
}

Duration time_used() { return duration_of(static_cast<double>(std::clock()) / CLOCKS_PER_SEC); }

}  // namespace

Duration StarvationProbe::starved_in(const Period& period, size_t cores) {
  // A server that fills its own cores would do no better on another machine.
  const bool crowds_itself = 2 * period.used > period.length * static_cast<int64_t>(cores);
  return std::max({period.overslept, crowds_itself ? Duration{} : period.queued, Duration{}});
}

StarvationProbe::StarvationProbe()
    : thread_([this, cores = usable_cores()](const std::stop_token& stop) { run(stop, cores); }) {}

void StarvationProbe::run(const std::stop_token& stop, size_t cores) {
  adopt_thread({.name = "starvation"});
  std::ifstream statistics("/proc/self/schedstat");
  Instant began = BootClock::now();
  Duration queued = time_queued(statistics);
  Duration used = time_used();
  const auto rise = [](auto& last, auto present) { return present - std::exchange(last, present); };
  while (true) {
    for (int nap = 0; nap < kNapsInPeriod; ++nap) {
      if (stop.stop_requested()) return;
      std::this_thread::sleep_for(kNap);
    }
    const Duration length = rise(began, BootClock::now());
    const Period period{length, length - kNapsInPeriod * kNap, rise(queued, time_queued(statistics)),
                        rise(used, time_used())};
    time_starved_.store(time_starved() + starved_in(period, cores), std::memory_order_relaxed);
  }
}

}  // namespace larch
