#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace larch::storage {

// A background thread for work that may be skipped: when too much waits, the oldest is dropped.
class Chores {
 public:
  Chores(const char* thread_name, size_t most_waiting);
  // Finishes the chore in hand and drops the rest.
  ~Chores() = default;

  void add(std::function<void()> chore);
  void wait_until_idle();

 private:
  void run(const std::stop_token& stop);

  const size_t most_waiting_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::function<void()>> waiting_;
  bool busy_ = false;
  std::jthread thread_;
};

}  // namespace larch::storage
