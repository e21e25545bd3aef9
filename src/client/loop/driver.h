#pragma once

#include <semaphore.h>

#include <condition_variable>
#include <optional>

#include "base/threads/mutex.h"
#include "client/loop/completions.h"
#include "client/loop/process_host.h"
#include "client/loop/undisturbed.h"

namespace larch::client {

// Lets many threads share a core. One thread at a time runs the loop. A caller that blocks alone runs it
// itself at first, so that a quick answer wakes it and no other thread. Otherwise the client's own thread
// does.
//
// Every lease depends on the mutex and the loop, so none of the program's code runs on a thread that has
// either. Signals are held back meanwhile, and callbacks have a thread of their own.
class Driver final : private wire::Endpoint {
 public:
  // The mutex, for a thread of the program. It costs two system calls.
  class Guard {
   public:
    explicit Guard(Mutex& mutex) : lock_(mutex) {}

   private:
    friend class Driver;
    std::optional<SignalsHeld> signals_{std::in_place};
    std::unique_lock<std::mutex> lock_;
  };

  // One blocked caller.
  class Waiter {
   public:
    explicit Waiter(size_t answers = 1) : unanswered_(answers) { ::sem_init(&woken_, 0, 0); }
    ~Waiter() { ::sem_destroy(&woken_); }
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;

   private:
    friend class Driver;
    size_t unanswered_;
    bool counted_ = false;
    bool driving_ = false;
    sem_t woken_{};  // A condition variable takes its mutex back with signals let through.
  };

  explicit Driver(ClientOptions options);

  // The client's thread. It returns once stop() has been called and the sessions have closed.
  void serve();
  void stop();

  // In a forked child, which has neither the thread nor the rings, and must leave the socket alone.
  const Origin& origin() const { return host_.origin(); }
  bool inherited() const { return origin().inherited(); }
  Completions& completions() { return *completions_; }

  // All the rest need the guard, which callbacks from the core already have. Throws if inherited.
  Guard guard() {
    origin().check();
    return Guard(mutex_);
  }
  Core& core() { return host_.core(); }

  void wait(Guard& guard, Waiter& waiter);
  // A cancellation point, so the waiter and all that its callbacks touch must outlive the thread.
  void wait_cancellably(Guard& guard, Waiter& waiter, Instant deadline);
  void answer(Waiter& waiter);

  // Between these two, the loop is kept running for a result that no thread waits for.
  void begin_watch();
  void end_watch();
  // Wraps a callback of the program's, so that its result goes through completions(), which has started.
  Callback deferred(Callback done, const Session& session);
  // Sees that calls which nobody waits for leave now.
  void hurry();

 private:
  enum class Runner { nobody, caller, own_thread };

  void on_open(Instant now, wire::ConnectionId connection, wire::Role peer) override;
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason) override;
  Instant poll(Instant now) override;

  static void sleep(Guard& guard, Waiter& waiter, Instant deadline);
  void drive(Guard& guard, Waiter& waiter, Instant deadline) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void rouse_if_needed() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_loop(std::unique_lock<std::mutex>& lock, Runner runner) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool has_background_work() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return waiters_ > 0 || watches_ > 0 || core().has_batches();
  }
  bool done(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return stop_by_ != kNever && (now >= stop_by_ || !core().has_sessions());
  }

  const std::shared_ptr<Completions> completions_ = std::make_shared<Completions>();
  net::Loop loop_{{.spin = Spinner::kLong}};
  Mutex mutex_;  // Guards the core too.
  ProcessHost host_;
  std::condition_variable roused_;
  Runner runner_ ABSL_GUARDED_BY(mutex_) = Runner::nobody;
  Instant caller_deadline_ ABSL_GUARDED_BY(mutex_) = kNever;  // Of the caller that runs the loop.
  size_t waiters_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t watches_ ABSL_GUARDED_BY(mutex_) = 0;
  bool caller_answered_ ABSL_GUARDED_BY(mutex_) = false;  // Since the client's thread last looked.
  bool hurried_ ABSL_GUARDED_BY(mutex_) = false;
  Instant stop_by_ ABSL_GUARDED_BY(mutex_) = kNever;
};

}  // namespace larch::client
