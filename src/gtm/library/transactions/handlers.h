#pragma once

#include <optional>

#include "gtm/library/engine/operation_watch.h"

namespace larch::gtm {

// Knows whether a try is in a handler that a restart should not abandon. In doubt, it is.
class Handlers {
 public:
  explicit Handlers(const Interpreter& interpreter) : interpreter_(interpreter) {}

  void intercept();  // It must outlast the engine.
  void begin_transaction();
  void begin_try();

  bool have_any_run() const { return try_.has_trapped; }
  bool may_be_running();

 private:
  struct Try {
    bool has_trapped = false;
    bool has_no_end = false;     // That anything would show.
    bool has_interrupt = false;  // A job interrupt.
    bool is_returning = false;   // By a ZGOTO, whose jump comes next.
    int level = 0;               // From this $ZLEVEL on, code may be a handler's.
    uintptr_t frame = 0;         // The last that was seen there.
  };

  void on_jump();
  void on_zgoto(int level);
  void on_operation();
  void leave();
  Value special(int name) const;
  bool has_error() const;  // In $ECODE.
  bool is_in_interrupt() const;

  const Interpreter& interpreter_;
  int first_level_ = 0;                  // Of the TSTART.
  std::optional<OperationWatch> watch_;  // On while there is such a level.
  Try try_;
};

}  // namespace larch::gtm
