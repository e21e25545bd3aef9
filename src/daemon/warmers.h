#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/threads/workers.h"
#include "state/machine.h"

namespace larch::server {

// Threads that make many touches at once. Lists take turns, so a short one never waits for a long one.
class Warmers {
 public:
  // They mostly wait. A cold key takes about six reads, so at 1 ms each these warm 10,000 keys a second.
  static constexpr size_t kThreads = 64;

  struct List {
    std::vector<state::Touch> touches;
    std::function<void(const state::Touch&)> make;
    std::function<void(std::vector<state::Touch>&&)> on_done;  // Gets them back, on one of these threads.
  };

  Warmers();
  // Any thread's call. The list must not be empty, and the caller bounds how many there are.
  void submit(List list);

 private:
  struct Job {
    const size_t size;
    List list;
    std::atomic<size_t> begun = 0;
    std::atomic<size_t> ended = 0;
  };

  void take_turn(const std::shared_ptr<Job>& job);

  Workers<std::shared_ptr<Job>> threads_;
};

}  // namespace larch::server
