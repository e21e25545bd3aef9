#pragma once

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// Knows whether a try is in a handler that a restart must not abandon.
class Handlers {
 public:
  explicit Handlers(const Interpreter& interpreter) : interpreter_(interpreter) {}

  void intercept();  // It must outlast the engine.
  void begin_try() { try_ = {}; }

  bool have_any_run() const { return try_.has_trapped; }
  // The engine refuses a restart in an $ETRAP. And the next try would meet an error again, but not an event
  // such as Ctrl-C.
  bool forbid_restart();

 private:
  struct Try {
    bool has_trapped = false;
    bool has_event = false;       // Nothing shows where its handler ends.
    bool has_interrupt = false;   // A job interrupt.
    uintptr_t timeout_frame = 0;  // That a vector of $ZTIMEOUT will return to.
  };

  void on_jump();
  bool is_in_returning_handler();

  const Interpreter& interpreter_;
  Try try_;
};

}  // namespace larch::gtm
