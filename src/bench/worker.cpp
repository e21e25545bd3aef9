#include "bench/worker.h"

#include <atomic>
#include <thread>

namespace larch::bench {
namespace {

Task<> await_opening(Terminal& terminal) { co_await terminal.data(Key::of("ZBENCH")); }

}  // namespace

Worker::Worker(Target& target, int number, const std::vector<int>& connections) : number_(number) {
  loop_.add(*this);
  for (const int connection : connections) connections_.push_back(target.connect(loop_, connection));
}

Worker::~Worker() { loop_.remove(*this); }

Terminal& Worker::add_terminal() {
  return terminals_.emplace_back(*connections_[terminals_.size() % connections_.size()], meter_);
}

void Worker::spawn(Task<> task) {
  const auto place = running_.emplace(running_.end());
  place->emplace(supervise(std::move(task), place)).start();
}

Task<> Worker::supervise(Task<> task, Tasks::iterator place) {
  try {
    co_await task;
  } catch (...) {
    if (!failure_) failure_ = std::current_exception();
    loop_.stop();
  }
  ended_.splice(ended_.end(), running_, place);
  if (running_.empty()) on_idle();
}

void Worker::add_sleeper(Instant time, std::coroutine_handle<> sleeper) {
  // This turn's poll may already have told the loop a later time.
  if (sleepers_.empty() || time < sleepers_.begin()->first) loop_.wake();
  sleepers_.emplace(time, sleeper);
}

Instant Worker::poll(Instant now) {
  ended_.clear();
  std::vector<std::coroutine_handle<>> due;
  for (auto next = sleepers_.begin(); next != sleepers_.end() && next->first <= now;
       next = sleepers_.erase(next)) {
    due.push_back(next->second);
  }
  for (const auto sleeper : due) sleeper.resume();
  if (!due.empty()) loop_.wake();
  return sleepers_.empty() ? kNever : sleepers_.begin()->first;
}

Crew::Crew(Target& target, int threads, int connections) {
  for (int thread = 0; thread < threads; ++thread) {
    std::vector<int> own;
    for (int number = thread; number < std::max(connections, threads); number += threads)
      own.push_back(number);
    workers_.push_back(std::make_unique<Worker>(target, thread, own));
  }
}

void Crew::run(const std::function<Task<>(Worker&)>& job) {
  const auto stop_all = [this] {
    for (const auto& worker : workers_) worker->loop().stop();
  };
  std::atomic<size_t> busy = workers_.size();
  std::vector<std::exception_ptr> failures(workers_.size());
  std::vector<std::jthread> threads;
  for (const auto& owned : workers_) {
    threads.emplace_back([&, &worker = *owned] {
      std::exception_ptr& failure = failures[worker.number()];
      worker.on_idle = [&] {
        if (--busy == 0) stop_all();
      };
      worker.loop().post([&] { worker.spawn(job(worker)); });
      try {
        worker.loop().run();
        failure = worker.failure();
      } catch (...) {
        failure = std::current_exception();
      }
      if (failure) stop_all();
    });
  }
  threads.clear();
  for (const auto& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

void Crew::run_alone(const std::function<Task<>(Terminal&)>& job) {
  run([&](Worker& worker) -> Task<> {
    if (worker.number() == 0) co_await job(worker.terminals().front());
  });
}

void Crew::run_on_each(const std::function<Task<>(Worker&, Terminal&)>& job) {
  run([&](Worker& worker) -> Task<> {
    for (Terminal& terminal : worker.terminals()) worker.spawn(job(worker, terminal));
    co_return;
  });
}

void Crew::open_sessions(int64_t count) {
  run([&](Worker& worker) -> Task<> {
    for (int64_t left = std::max<int64_t>(share_of(count, worker.number(), size()), 1); left > 0; --left) {
      worker.spawn(await_opening(worker.add_terminal()));
    }
    co_return;
  });
}

int64_t Crew::close_sessions() {
  std::atomic<int64_t> lost = 0;
  run_on_each([&](Worker& /*worker*/, Terminal& terminal) -> Task<> {
    try {
      co_await terminal.close();
    } catch (const SessionLost&) {
      ++lost;
    }
  });
  return lost;
}

Report Crew::report() const {
  Report total = workers_.front()->meter().report;
  for (size_t other = 1; other < workers_.size(); ++other) total.add(workers_[other]->meter().report);
  return total;
}

}  // namespace larch::bench
