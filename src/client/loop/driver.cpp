#include "client/loop/driver.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/loop/exit_gate.h"
#include "client/loop/undisturbed.h"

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
  Guard held = guard();
  own_thread_ = std::this_thread::get_id();
  const auto needed = [&] {
    return runner_ == Runner::nobody && (has_background_work() || hurried_ || stop_by_ != kNever);
  };
  while (!done(BootClock::now())) {
    caller_answered_ = false;
    const bool roused = roused_.wait_for(held, kNap, needed);
    if (roused || (runner_ == Runner::nobody && !caller_answered_)) {
      caller_answered_ = false;
      run_loop(held, Runner::own_thread);
      // The loop's last turn may have left some.
      while (!due_.empty() && BootClock::now() >= callbacks_held_until()) run_loop(held, Runner::own_thread);
    }
  }
}

void Driver::stop() {
  const Guard held = guard();
  stop_by_ = BootClock::now() + kLongestGoodbye;
  roused_.notify_one();
  loop_.wake();
}

void Driver::check_may_block() const {
  if (std::this_thread::get_id() == own_thread_) {
    throw Error(Status::invalid, "a callback can't make a call that blocks");
  }
}

void Driver::wait(Guard& guard, Waiter& waiter) {
  const CancelsHeld uncancelled;
  wait_cancellably(guard, waiter, kNever);
}

void Driver::wait_cancellably(Guard& guard, Waiter& waiter, Instant deadline) {
  const bool alone = runner_ == Runner::nobody && !has_background_work();
  if (waiter.unanswered == 0) return;
  ++waiters_;
  waiter.counted = true;
  const absl::Cleanup leave = [&] {
    if (waiter.unanswered == 0) return;
    --waiters_;
    waiter.counted = false;
  };
  alone ? drive(guard, waiter, deadline) : rouse_if_needed();
  const auto answered = [&] { return waiter.unanswered == 0; };
  if (deadline == kNever) {
    waiter.woken.wait(guard, answered);
  } else {
    waiter.woken.wait_for(guard, deadline - BootClock::now(), answered);
  }
}

// Every session's lease depends on whoever runs the loop, so nothing may take the caller away meanwhile.
void Driver::drive(Guard& guard, Waiter& waiter, Instant deadline) {
  const CancelsHeld uncancelled;
  {
    const SignalsHeld uninterrupted;
    waiter.driving = true;
    caller_deadline_ = std::min(deadline, BootClock::now() + kLongestDrive);
    while (waiter.unanswered > 0 && tasks_.empty() && BootClock::now() < caller_deadline_) {
      run_loop(guard, Runner::caller);
    }
    waiter.driving = false;
    rouse_if_needed();
    guard.unlock();  // The handlers that were held back run now.
  }
  guard.lock();
}

void Driver::rouse_if_needed() {
  if (runner_ == Runner::nobody && (has_background_work() || hurried_)) roused_.notify_one();
}

void Driver::answer(Waiter& waiter) {
  if (--waiter.unanswered > 0 || !waiter.counted) return;
  --waiters_;
  caller_answered_ = true;
  if (waiter.driving) {
    loop_.stop();
  } else {
    waiter.woken.notify_one();
  }
}

void Driver::defer(std::function<void()> task, bool urgent) {
  tasks_.push_back({std::move(task), urgent});
  if (tasks_.size() > 1) return;
  loop_.wake();
  hurry();
}

Callback Driver::deferred(Callback done) {
  ++submitted_;
  hurry();
  return [this, done = std::move(done)](Result result) mutable {
    --submitted_;
    defer([done = std::exchange(done, nullptr), result = std::move(result)]() mutable {
      done(std::move(result));
    });
  };
}

void Driver::hurry() {
  hurried_ = true;
  if (runner_ == Runner::nobody) roused_.notify_one();
}

void Driver::run_loop(Guard& guard, Runner runner) {
  runner_ = runner;
  guard.unlock();
  loop_.wake();
  loop_.run();
  guard.lock();
  runner_ = Runner::nobody;
}

void Driver::on_open(Instant now, wire::ConnectionId connection, wire::Role peer) {
  const Guard held = guard();
  core().on_open(now, connection, peer);
}

void Driver::on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  const Guard held = guard();
  core().on_message(now, connection, std::move(message));
}

void Driver::on_close(Instant now, wire::ConnectionId connection, const std::string& reason) {
  const Guard held = guard();
  core().on_close(now, connection, reason);
}

Instant Driver::poll(Instant now) {
  Guard held = guard();
  hurried_ = false;
  const Instant next = std::min(core().poll(now), stop_by_);
  if (runner_ == Runner::caller) {
    if (!tasks_.empty() || now >= caller_deadline_) loop_.stop();
    return std::min(next, caller_deadline_);
  }
  for (Task& task : tasks_) {
    const auto place = task.urgent ? std::ranges::partition_point(due_, &Task::urgent) : due_.end();
    due_.insert(place, std::move(task));
  }
  tasks_.clear();
  const Instant link_turn_ends = done(now) ? Instant{} : core().link_turn_ends(now);
  const auto next_task_at = [&] {
    if (due_.empty()) return kNever;
    return std::max(callbacks_held_until(), due_.front().urgent ? Instant{} : link_turn_ends);
  };
  if (now >= next_task_at()) {
    held.unlock();
    const Instant began = BootClock::now();
    while (now >= next_task_at() && run_unless_exiting(due_.front().run)) {
      due_.pop_front();
      if (BootClock::now() >= began + kLongestTurn) break;
    }
    held.lock();
    core().note_callbacks(began);
    return now;
  }
  if (done(now) || (caller_answered_ && !has_background_work() && stop_by_ == kNever)) loop_.stop();
  return std::min(next, next_task_at());
}

}  // namespace larch::client
