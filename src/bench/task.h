#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace larch::bench {

template <class Value>
struct TaskOutcome {
  std::optional<Value> value;
  void return_value(Value result) { value = std::move(result); }
  Value take() { return std::move(value).value(); }
};
template <>
struct TaskOutcome<void> {
  void return_void() {}
  void take() {}
};

// A coroutine that starts when it is awaited, so that a workload reads like the serial program it imitates.
// GCC 12 destroys a braced temporary in a co_await expression twice: name such a value first.
template <class Value = void>
class [[nodiscard]] Task {
 public:
  struct Promise : TaskOutcome<Value> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> ended) noexcept {
        return ended.promise().caller;
      }
    };
    Task get_return_object() { return Task(std::coroutine_handle<Promise>::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { error = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr error;
  };

  using promise_type = Promise;

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // For a task that nobody awaits.
  void start() { handle_.resume(); }
  bool done() const { return handle_.done(); }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  Value await_resume() {
    if (handle_.promise().error) std::rethrow_exception(handle_.promise().error);
    return handle_.promise().take();
  }

 private:
  explicit Task(std::coroutine_handle<Promise> handle) : handle_(handle) {}

  std::coroutine_handle<Promise> handle_;
};

}  // namespace larch::bench
