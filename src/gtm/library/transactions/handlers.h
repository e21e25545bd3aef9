#pragma once

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// Knows whether a try is in a handler that a restart should not abandon. In doubt, it is.
class Handlers {
 public:
  explicit Handlers(const Interpreter& interpreter) : interpreter_(interpreter) {}

  void intercept();  // It must outlast the engine.
  void begin_transaction();
  void begin_try() { try_ = {}; }

  bool have_any_run() const { return try_.has_trapped; }
  bool may_be_running();

 private:
  struct Try {
    bool has_trapped = false;
    bool has_no_end = false;     // That anything would show.
    bool has_interrupt = false;  // A job interrupt.
    int level = 0;               // From this $ZLEVEL on, code may be a handler's.
  };

  void on_jump();

  const Interpreter& interpreter_;
  int first_level_ = 0;  // Of the TSTART.
  Try try_;
};

}  // namespace larch::gtm
