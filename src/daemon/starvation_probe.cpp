#include "daemon/starvation_probe.h"

#include "base/threads/workers.h"

namespace larch::server {
namespace {

constexpr Duration kNap = 10ms;  // A far longer one would sleep through most of what is stolen.

}  // namespace

StarvationProbe::StarvationProbe()
    : thread_([this](const std::stop_token& stop) {
        adopt_thread({.name = "starvation"});
        for (Instant woke = BootClock::now(); !stop.stop_requested();) {
          const Instant due = woke + kNap;
          std::this_thread::sleep_for(kNap);
          woke = BootClock::now();
          if (woke > due) time_starved_.store(time_starved() + (woke - due), std::memory_order_relaxed);
        }
      }) {}

}  // namespace larch::server
