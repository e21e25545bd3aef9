#pragma once

#include <atomic>
#include <thread>

#include "base/time.h"

namespace larch {

// Adds up the time for which the machine denies this process a processor. A sleeping thread wakes late by
// what a host steals. But the kernel lets it pass busy neighbours, which show in the main thread's waits.
class StarvationProbe {
 public:
  struct Period {
    Duration length{};
    Duration overslept{};
    Duration queued{};  // The main thread, for a core.
    Duration used{};    // By all threads.
  };
  static Duration starved_in(const Period& period, size_t cores);

  StarvationProbe();
  Duration time_starved() const { return time_starved_.load(std::memory_order_relaxed); }

 private:
  void run(const std::stop_token& stop, size_t cores);

  std::atomic<Duration> time_starved_{};
  std::jthread thread_;
};

}  // namespace larch
