#pragma once

#include <atomic>
#include <thread>

#include "base/time.h"

namespace larch::server {

// A thread that does nothing but sleep, and add up how late it wakes. That shows what the machine denies a
// server, whatever its role, and not how hard its other threads work.
class StarvationProbe {
 public:
  StarvationProbe();
  Duration time_starved() const { return time_starved_.load(std::memory_order_relaxed); }

 private:
  std::atomic<Duration> time_starved_{};
  std::jthread thread_;
};

}  // namespace larch::server
