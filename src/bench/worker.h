#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>

#include "bench/task.h"
#include "bench/terminal.h"
#include "net/loop.h"

namespace larch::bench {

// One thread's loop, sessions and coroutines.
class Worker : private net::Loop::Poller {
 public:
  Worker(Target& target, int number, const std::vector<int>& connections);
  ~Worker() override;

  int number() const { return number_; }
  net::Loop& loop() { return loop_; }
  Meter& meter() { return meter_; }
  std::deque<Terminal>& terminals() { return terminals_; }
  Terminal& add_terminal();

  // Starts a task at once. If it throws, the loop stops and failure() has the exception.
  void spawn(Task<> task);
  std::exception_ptr failure() const { return failure_; }
  // Called whenever the last task ends.
  std::function<void()> on_idle;

  // Always lets the loop take a turn, even if the time has passed.
  auto sleep_until(Instant time) {
    struct Sleep : std::suspend_always {
      Worker& worker;
      Instant time;
      Sleep(Worker& owner, Instant until) : worker(owner), time(until) {}
      void await_suspend(std::coroutine_handle<> sleeper) const { worker.add_sleeper(time, sleeper); }
    };
    return Sleep(*this, time);
  }

 private:
  using Tasks = std::list<std::optional<Task<>>>;

  void add_sleeper(Instant time, std::coroutine_handle<> sleeper);
  Instant poll(Instant now) override;
  Task<> supervise(Task<> task, Tasks::iterator place);

  int number_;
  net::Loop loop_{{.spin = Spinner::kLong}};  // As in the client library.
  Meter meter_;
  Tasks running_;
  Tasks ended_;  // A coroutine can't destroy itself, so the next poll does.
  std::multimap<Instant, std::coroutine_handle<>> sleepers_;
  std::exception_ptr failure_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::deque<Terminal> terminals_;
};

// This process's place in a run that may span machines.
struct Part {
  int number = 0;
  int count = 1;
};

// How many of `total` things fall to one of `takers`.
constexpr int64_t share_of(int64_t total, int64_t taker, int64_t takers) {
  return total / takers + (taker < total % takers ? 1 : 0);
}

// The workers of this process.
class Crew {
 public:
  Crew(Target& target, int threads, int connections);

  int size() const { return static_cast<int>(workers_.size()); }

  // Runs the job on every worker, and returns when all tasks have ended. Until then every loop keeps turning,
  // so that no lease runs out. Throws what a task threw.
  void run(const std::function<Task<>(Worker&)>& job);
  // Likewise, with the first worker's first session alone.
  void run_alone(const std::function<Task<>(Terminal&)>& job);
  // Likewise, with every session.
  void run_on_each(const std::function<Task<>(Worker&, Terminal&)>& job);

  // Gives each worker its share, and at least one.
  void open_sessions(int64_t count);
  // Returns how many had already been lost.
  int64_t close_sessions();

  Report report() const;

 private:
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace larch::bench
