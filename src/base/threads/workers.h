#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <limits>
#include <string>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/threads/mutex.h"
#include "base/threads/spinner.h"

namespace larch {

struct WorkerOptions {
  std::string name;
  size_t threads = 1;                                 // At most.
  size_t batch = std::numeric_limits<size_t>::max();  // Jobs that one thread takes at a time.
  int niceness = 0;
  Duration spin{};  // One idle thread at a time may spin.
  // While jobs are quick, they wait this long for a busy thread before poll() wakes another: a wake-up costs
  // as much as dozens of them.
  Duration patience{};
  size_t most_waiting = std::numeric_limits<size_t>::max();  // Beyond this, submit() drops the oldest job.
};

void adopt_thread(const WorkerOptions& options);

// Threads that take jobs from one queue, in batches. With one thread, jobs run in order.
// A thread starts when all the others are busy, and then stays.
// Without `most_waiting`, the queue's bound is the caller's. Jobs not yet begun at destruction are dropped.
template <class Job>
class Workers {
 public:
  Workers(WorkerOptions options, std::function<void(std::vector<Job>&)> run)
      : options_(std::move(options)), run_(std::move(run)), spinner_(options_.spin) {
    const MutexLock lock(mutex_);
    if (options_.threads > 0) start_thread();
  }
  ~Workers() {
    {
      const MutexLock lock(mutex_);
      stopping_ = true;
    }
    wake_.notify_all();
  }

  void submit(Job job) {
    MutexLock lock(mutex_);
    if (queue_.size() >= options_.most_waiting) queue_.pop_front();
    queue_.push_back(std::move(job));
    announce(lock);
  }
  void submit_all(std::vector<Job> jobs) {
    MutexLock lock(mutex_);
    for (Job& job : jobs) queue_.push_back(std::move(job));
    announce(lock);
  }
  // Needed with `patience`, after each submit. Returns when it is next needed.
  Instant poll(Instant now) {
    if (queued() == 0) return kNever;
    MutexLock lock(mutex_);
    if (queue_.empty() || sleeping_ == 0) return kNever;
    help_due_ = std::min(help_due_, now + options_.patience);
    if (now < help_due_) return help_due_;
    help_due_ = kNever;
    announce(lock, true);
    return now + options_.patience;
  }
  void wait_until_idle() {
    MutexLock lock(mutex_);
    while (!queue_.empty() || sleeping_ < started_) idle_.wait(lock);
  }
  size_t queued() const { return queued_.load(std::memory_order_relaxed); }
  void allow_spinning(bool allowed) { may_spin_.store(allowed, std::memory_order_relaxed); }

 private:
  static constexpr Duration kQuickJob = 20us;

  void start_thread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    threads_.emplace_back([this, is_first = started_ == 0] {
      if (is_first) adopt_thread(options_);  // The others inherit its name and niceness.
      work();
    });
    ++started_;
  }

  // Only our own threads call this, so that a job seldom waits for a start, and submit() never makes one.
  void keep_a_spare() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (busy_ < started_ || started_ >= options_.threads) return;
    try {
      start_thread();
    } catch (const std::system_error&) {
      // The machine has no more for now. Those that we have will do the work.
    }
  }

  // Unlocks, and wakes a thread unless one is on its way to the queue already.
  void announce(std::unique_lock<std::mutex>& lock, bool overdue = false)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const bool can_wait = !overdue && jobs_are_quick_ && sleeping_ < started_;
    const bool wake = !queue_.empty() && !looking_ && sleeping_ > 0 && !can_wait;
    if (queue_.empty()) help_due_ = kNever;
    if (wake) looking_ = true;
    queued_.store(queue_.size(), std::memory_order_relaxed);
    lock.unlock();
    if (wake) wake_.notify_one();
  }

  void spin(std::unique_lock<std::mutex>& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    looking_ = spinning_ = true;
    lock.unlock();
    const bool found = spinner_.spin(kNever, [this] { return queued() > 0; });
    while (!lock.try_lock()) std::this_thread::yield();
    looking_ = spinning_ = false;
    spin_failed_ = !found;
  }

  void work() {
    std::vector<Job> jobs;
    for (bool was_busy = false;; was_busy = true) {
      MutexLock lock(mutex_);
      if (was_busy) --busy_;
      if (queue_.empty() && !looking_ && !spin_failed_ && !spinning_ && may_spin_) spin(lock);
      while (queue_.empty() && !stopping_) {
        if (++sleeping_ == started_) idle_.notify_all();
        wake_.wait(lock);
        --sleeping_;
        looking_ = false;
      }
      if (stopping_) return;
      if (std::exchange(spin_failed_, false)) spinner_.woke();
      for (; !queue_.empty() && jobs.size() < options_.batch; queue_.pop_front()) {
        jobs.push_back(std::move(queue_.front()));
      }
      ++busy_;
      keep_a_spare();
      announce(lock);
      const Instant quick_until = BootClock::now() + static_cast<int>(jobs.size()) * kQuickJob;
      run_(jobs);
      jobs.clear();
      jobs_are_quick_ = options_.patience > 0s && BootClock::now() < quick_until;
    }
  }

  const WorkerOptions options_;
  const std::function<void(std::vector<Job>&)> run_;
  Mutex mutex_;
  std::deque<Job> queue_ ABSL_GUARDED_BY(mutex_);
  size_t started_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t sleeping_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t busy_ ABSL_GUARDED_BY(mutex_) = 0;
  bool looking_ ABSL_GUARDED_BY(mutex_) = false;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  bool spinning_ ABSL_GUARDED_BY(mutex_) = false;
  bool spin_failed_ ABSL_GUARDED_BY(mutex_) = false;
  Instant help_due_ ABSL_GUARDED_BY(mutex_) = kNever;
  Spinner spinner_;  // The spinning thread's, or else the mutex holder's.
  std::atomic<size_t> queued_ = 0;
  std::atomic<bool> jobs_are_quick_ = false;
  std::atomic<bool> may_spin_ = options_.spin > 0s;
  std::condition_variable wake_;
  std::condition_variable idle_;
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
};

using Task = std::function<void()>;

// Workers whose jobs are functions, taken one at a time.
class Chores : public Workers<Task> {
 public:
  explicit Chores(WorkerOptions options);
};

}  // namespace larch
