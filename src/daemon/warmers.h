#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/threads/workers.h"
#include "state/machine.h"

namespace larch::server {

// Threads that make many touches at once. Any thread may call. A list must not be empty, and the callers
// bound how many there are.
class Warmers {
 public:
  // They mostly wait. A cold key takes about six reads, so at 1 ms each these warm 10,000 keys a second.
  static constexpr size_t kThreads = 64;

  using Touches = std::vector<state::Touch>;
  using Make = std::function<void(const state::Touch&, size_t position)>;

  Warmers();
  // Such lists take turns, so a short one never waits for a long one. `on_done` runs on one of the threads.
  void warm_in_turns(Touches touches, Make make, std::function<void(Touches&&)> on_done);
  // For one who needs them in the order of these calls, and would make each missing read alone.
  void warm_in_order(Touches touches, Make make);

 private:
  struct List {
    List(Touches all, Make how, std::function<void(Touches&&)> then = {})
        : touches(std::move(all)), make(std::move(how)), on_done(std::move(then)) {}

    Touches touches;
    const size_t size = touches.size();
    Make make;
    std::function<void(Touches&&)> on_done;  // None, if it takes no turns.
    std::atomic<size_t> begun = 0;
    std::atomic<size_t> ended = 0;
    std::atomic<bool> is_slow = false;  // One of its touches has taken a whole turn.
  };

  void take_turn(const std::shared_ptr<List>& list);

  std::atomic<bool> last_was_slow_ = true;  // Of the lists that have ended.
  Workers<std::shared_ptr<List>> threads_;
};

}  // namespace larch::server
