#include "storage/chores.h"

#include <pthread.h>

#include <utility>

namespace larch::storage {

Chores::Chores(const char* thread_name, size_t most_waiting)
    : most_waiting_(most_waiting), thread_([this](const std::stop_token& stop) { run(stop); }) {
  pthread_setname_np(thread_.native_handle(), thread_name);
}

void Chores::add(std::function<void()> chore) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() == most_waiting_) waiting_.pop_front();
  waiting_.push_back(std::move(chore));
  changed_.notify_all();
}

void Chores::wait_until_idle() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return waiting_.empty() && !busy_; });
}

void Chores::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !waiting_.empty(); }) && !stop.stop_requested()) {
    std::function<void()> chore = std::move(waiting_.front());
    waiting_.pop_front();
    busy_ = true;
    lock.unlock();
    std::exchange(chore, nullptr)();
    lock.lock();
    busy_ = false;
    changed_.notify_all();
  }
}

}  // namespace larch::storage
