#pragma once

#include <coroutine>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

namespace larch::peers {

// A value that comes later, which one coroutine may await. Copies share it, and only the first value counts.
template <class Value>
class Pending {
 public:
  void fulfil(Value value) const {
    const auto state = state_;  // Resuming may destroy this copy.
    if (state->value) return;
    state->value = std::move(value);
    if (state->waiter) std::exchange(state->waiter, {}).resume();
  }

  bool await_ready() const { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) const { state_->waiter = waiter; }
  Value await_resume() const { return std::move(state_->value.value()); }

 private:
  struct State {
    std::optional<Value> value;
    std::coroutine_handle<> waiter;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// The answers that a server gives in the order of the requests.
template <class Value>
class AnswerQueue {
 public:
  Pending<Value> expect() { return expected_.emplace_back(); }
  void deliver(Value value) {
    const Pending<Value> first = expected_.at(0);
    expected_.pop_front();
    first.fulfil(std::move(value));
  }
  bool empty() const { return expected_.empty(); }

 private:
  std::deque<Pending<Value>> expected_;
};

// Connections that each serve one caller at a time. The wait for one counts in the request's time.
template <class Link>
class Pool {
 public:
  void add(std::unique_ptr<Link> link) { free_.push_back(links_.emplace_back(std::move(link)).get()); }

  Pending<Link*> borrow() {
    if (free_.empty()) return waiters_.expect();
    Pending<Link*> ready;
    ready.fulfil(free_.back());
    free_.pop_back();
    return ready;
  }
  void give_back(Link* link) {
    if (waiters_.empty()) {
      free_.push_back(link);
    } else {
      waiters_.deliver(link);
    }
  }

 private:
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<Link*> free_;
  AnswerQueue<Link*> waiters_;
};

}  // namespace larch::peers
