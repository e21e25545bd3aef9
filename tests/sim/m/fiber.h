#pragma once

#include <ucontext.h>

#include <memory>

#include "sim/timeline.h"

namespace larch::sim {

// A stack of its own, so that code which blocks can run in the simulator's one thread.
class Fiber {
 public:
  Fiber();
  bool is_busy() const { return task_ != nullptr; }
  void prepare(Task task);  // It must throw nothing.
  void resume();            // Until it yields or ends.
  void yield();

 private:
  // The C++ runtime's record of the exceptions in hand, of which a thread has only one.
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  static void enter();

  std::unique_ptr<char[]> stack_;  // NOLINT(modernize-avoid-c-arrays)
  Task task_;
  ucontext_t own_{};
  ucontext_t caller_{};
  const void* caller_stack_ = nullptr;
  size_t caller_stack_size_ = 0;
  Exceptions exceptions_;
};

}  // namespace larch::sim
