#include "client/loop/driver.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ctime>

#include "base/check.h"
#include "client/loop/exits.h"

namespace larch::client {
namespace {

// The client's thread leaves the loop to a lone caller until the caller has been away this long.
constexpr Duration kNap = 50ms;
// How long a caller runs the loop, with its signals held back, before it leaves that to the client's thread.
constexpr Duration kLongestDrive = 10ms;
constexpr Duration kLongestGoodbye = 1s;

}  // namespace

Driver::Driver(ClientOptions options) : host_(loop_, std::move(options)) {
  watch_for_exit();
  host_.network().serve(*this);
}

void Driver::serve() {
  ::pthread_setname_np(::pthread_self(), kThreadName);
  MutexLock lock(mutex_);
  const auto needed = [&] {
    mutex_.assume_held();
    return runner_ == Runner::nobody && (has_background_work() || hurried_ || stop_by_ != kNever);
  };
  while (!done(BootClock::now())) {
    caller_answered_ = false;
    const bool roused = roused_.wait_for(lock, kNap, needed);
    if (roused || (runner_ == Runner::nobody && !caller_answered_)) {
      caller_answered_ = false;
      run_loop(lock, Runner::own_thread);
    }
  }
}

void Driver::stop() {
  const Guard held = guard();
  mutex_.assume_held();
  stop_by_ = BootClock::now() + kLongestGoodbye;
  roused_.notify_one();
  loop_.wake();
}

void Driver::wait(Guard& guard, Waiter& waiter) {
  const CancelsHeld uncancelled;
  wait_cancellably(guard, waiter, kNever);
}

void Driver::wait_cancellably(Guard& guard, Waiter& waiter, Instant deadline) {
  mutex_.assume_held();
  if (waiter.unanswered_ == 0) return;
  LARCH_CHECK(!waiter.counted_);  // A ticket is for one thread at a time.
  const bool alone = runner_ == Runner::nobody && !has_background_work();
  ++waiters_;
  waiter.counted_ = true;
  const absl::Cleanup leave = [&] {
    mutex_.assume_held();
    if (std::exchange(waiter.counted_, false)) --waiters_;
  };
  alone ? drive(guard, waiter, deadline) : rouse_if_needed();
  while (waiter.unanswered_ > 0 && BootClock::now() < deadline) sleep(guard, waiter, deadline);
}

// Handlers run here, and a cancelled thread unwinds from here.
void Driver::sleep(Guard& guard, Waiter& waiter, Instant deadline) {
  guard.lock_.unlock();
  guard.signals_.reset();
  const absl::Cleanup come_back = [&] {
    guard.signals_.emplace();
    guard.lock_.lock();
  };
  if (deadline == kNever) {
    ::sem_wait(&waiter.woken_);
    return;
  }
  const Duration end = std::chrono::steady_clock::now().time_since_epoch() + (deadline - BootClock::now());
  const timespec time{.tv_sec = end / 1s, .tv_nsec = (end % 1s).count()};
  ::sem_clockwait(&waiter.woken_, CLOCK_MONOTONIC, &time);
}

void Driver::drive(Guard& guard, Waiter& waiter, Instant deadline) {
  const CancelsHeld uncancelled;
  waiter.driving_ = true;
  caller_deadline_ = std::min(deadline, BootClock::now() + kLongestDrive);
  while (waiter.unanswered_ > 0 && BootClock::now() < caller_deadline_) run_loop(guard.lock_, Runner::caller);
  waiter.driving_ = false;
  rouse_if_needed();
}

void Driver::rouse_if_needed() {
  if (runner_ == Runner::nobody && (has_background_work() || hurried_)) roused_.notify_one();
}

void Driver::answer(Waiter& waiter) {
  mutex_.assume_held();
  LARCH_CHECK(waiter.unanswered_ > 0);
  if (--waiter.unanswered_ > 0 || !std::exchange(waiter.counted_, false)) return;
  --waiters_;
  caller_answered_ = true;
  if (waiter.driving_) {
    loop_.stop();
  } else {
    ::sem_post(&waiter.woken_);
  }
}

void Driver::begin_watch() {
  mutex_.assume_held();
  ++watches_;
  hurry();
}

void Driver::end_watch() {
  mutex_.assume_held();
  LARCH_CHECK(watches_ > 0);
  --watches_;
}

Callback Driver::deferred(Callback done, const Session& session) {
  begin_watch();
  return [this, queue = completions_->expect(std::move(done), session.is_let_go())](Result result) {
    end_watch();
    queue(std::move(result));
  };
}

void Driver::hurry() {
  mutex_.assume_held();
  hurried_ = true;
  if (runner_ == Runner::nobody) roused_.notify_one();
}

void Driver::run_loop(std::unique_lock<std::mutex>& lock, Runner runner) {
  LARCH_CHECK(runner_ == Runner::nobody);
  runner_ = runner;
  const ActingFor library({});  // Its steps are not this thread's own calls.
  lock.unlock();
  loop_.wake();
  loop_.run();
  lock.lock();
  runner_ = Runner::nobody;
}

// Whoever runs the loop has signals held back already.
void Driver::on_open(Instant now, wire::ConnectionId connection, wire::Role peer) {
  const MutexLock lock(mutex_);
  core().on_open(now, connection, peer);
}

void Driver::on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  const MutexLock lock(mutex_);
  core().on_message(now, connection, std::move(message));
}

void Driver::on_close(Instant now, wire::ConnectionId connection, const std::string& reason) {
  const MutexLock lock(mutex_);
  core().on_close(now, connection, reason);
}

Instant Driver::poll(Instant now) {
  const MutexLock lock(mutex_);
  hurried_ = false;
  const Instant next = std::min(core().poll(now), stop_by_);
  if (runner_ == Runner::caller) {
    if (now >= caller_deadline_) loop_.stop();
    return std::min(next, caller_deadline_);
  }
  if (done(now) || (caller_answered_ && !has_background_work() && stop_by_ == kNever)) loop_.stop();
  return next;
}

}  // namespace larch::client
