#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "client/loop/process_host.h"

namespace larch::client {

// Lets many threads share a core. One thread at a time runs the loop. A caller that blocks alone runs it
// itself at first, so that a quick answer wakes it and no other thread. Otherwise the client's own thread
// does.
class Driver final : private wire::Endpoint {
 public:
  using Guard = std::unique_lock<std::mutex>;

  // One blocked caller.
  struct Waiter {
    size_t unanswered = 1;
    bool counted = false;
    bool driving = false;
    std::condition_variable woken;
  };

  explicit Driver(ClientOptions options);

  // The client's thread. It returns once stop() has been called and the sessions have closed.
  void serve();
  void stop();

  // In a forked child, which has neither the thread nor the rings, and must leave the socket alone.
  bool inherited() const { return host_.origin().inherited(); }

  // All the rest need the guard, which callbacks from the core already have. Throws if inherited.
  Guard guard() {
    host_.origin().check();
    return Guard(mutex_);
  }
  Core& core() { return host_.core(); }

  // Before a call that is to be waited for. Throws inside a callback, where waiting would never end.
  void check_may_block() const;
  void wait(Guard& guard, Waiter& waiter);
  // A cancellation point, so the waiter and all that its callbacks touch must outlive the thread.
  void wait_cancellably(Guard& guard, Waiter& waiter, Instant deadline);
  void answer(Waiter& waiter);

  // Has the client's thread run the task, without the guard. An urgent one passes all that are not.
  void defer(std::function<void()> task, bool urgent = false);
  // Wraps a callback so that it is deferred, and keeps the loop running until then.
  Callback deferred(Callback done);
  // Sees that calls which nobody waits for leave now.
  void hurry();

 private:
  enum class Runner { nobody, caller, own_thread };
  struct Task {
    std::function<void()> run;
    bool urgent = false;
  };

  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override;
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override;
  Instant poll(Instant now) override;

  void drive(Guard& guard, Waiter& waiter, Instant deadline);
  void rouse_if_needed();
  void run_loop(Guard& guard, Runner runner);
  bool has_background_work() {
    return waiters_ > 0 || submitted_ > 0 || !tasks_.empty() || core().has_batches();
  }
  bool done(Instant now) { return stop_by_ != kNever && (now >= stop_by_ || !core().has_sessions()); }

  net::Loop loop_{{.spin = Spinner::kLong}};
  std::deque<Task> due_;  // Those that the client's thread has taken, and only it touches.
  std::mutex mutex_;      // Guards the core and all below.
  ProcessHost host_;
  std::condition_variable roused_;
  std::thread::id own_thread_;
  Runner runner_ = Runner::nobody;
  Instant caller_deadline_ = kNever;  // Of the caller that runs the loop.
  size_t waiters_ = 0;
  size_t submitted_ = 0;
  bool caller_answered_ = false;  // Since the client's thread last looked.
  bool hurried_ = false;
  std::vector<Task> tasks_;
  Instant stop_by_ = kNever;
};

}  // namespace larch::client
