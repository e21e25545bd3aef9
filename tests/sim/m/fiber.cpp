#include "sim/m/fiber.h"

#include <cxxabi.h>

// Only AddressSanitizer defines these.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** fake_stack, const void* bottom, size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* fake_stack, const void** bottom, size_t* size);
}
// NOLINTEND(readability-identifier-naming)

namespace larch::sim {
namespace {

constexpr size_t kStackBytes = 512 << 10;

thread_local Fiber* entering = nullptr;

void before_switch(void** fake_stack, const void* bottom, size_t size) {
  if (__sanitizer_start_switch_fiber != nullptr) __sanitizer_start_switch_fiber(fake_stack, bottom, size);
}

void after_switch(void* fake_stack, const void** bottom, size_t* size) {
  if (__sanitizer_finish_switch_fiber != nullptr) __sanitizer_finish_switch_fiber(fake_stack, bottom, size);
}

// Not swapcontext(), at which the sanitizer would warn.
void switch_context(ucontext_t& from, const ucontext_t& to) {
  volatile bool has_left = false;
  ::getcontext(&from);
  if (has_left) return;
  has_left = true;
  ::setcontext(&to);
}

}  // namespace

Fiber::Fiber() : stack_(new char[kStackBytes]) {}

void Fiber::prepare(Task task) {
  task_ = std::move(task);
  ::getcontext(&own_);
  own_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
  own_.uc_link = &caller_;
  ::makecontext(&own_, enter, 0);
}

void Fiber::enter() {
  Fiber& fiber = *entering;
  after_switch(nullptr, &fiber.caller_stack_, &fiber.caller_stack_size_);
  fiber.task_();
  fiber.task_ = nullptr;
  before_switch(nullptr, fiber.caller_stack_, fiber.caller_stack_size_);
}

void Fiber::resume() {
  auto& exceptions = *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals());
  void* fake_stack = nullptr;
  entering = this;
  std::swap(exceptions, exceptions_);
  before_switch(&fake_stack, stack_.get(), kStackBytes);
  switch_context(caller_, own_);
  after_switch(fake_stack, nullptr, nullptr);
  std::swap(exceptions, exceptions_);
}

void Fiber::yield() {
  void* fake_stack = nullptr;
  before_switch(&fake_stack, caller_stack_, caller_stack_size_);
  switch_context(own_, caller_);
  after_switch(fake_stack, &caller_stack_, &caller_stack_size_);
}

}  // namespace larch::sim
