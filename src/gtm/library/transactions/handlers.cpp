#include "gtm/library/transactions/handlers.h"

#include <algorithm>

#include "gtm/library/engine/errors.h"
#include "gtm/library/guards/interrupts.h"

namespace larch::gtm {

void Handlers::intercept() {
  interpreter_.engine().before(interpreter_.engine().long_jump(), [this](Call& call) {
    if (call.argument<int>(1) == 1) on_jump();  // Other jumps stay within the engine.
  });
  for (const Operation operation : {Operation::zgoto_level, Operation::zgoto_label})
    interpreter_.before(operation, [this](Call&) { try_.has_event |= is_in_returning_handler(); });
}

void Handlers::on_jump() {
  const auto is = [this](int code) {
    return without_severity(interpreter_.error_code()) == without_severity(code);
  };
  if (interpreter_.transaction_level() == 0 || is(kRestartCode)) return;
  try_.has_trapped = true;
  if (is(kInterruptCode) || is(kRepeatedInterruptCode)) {
    try_.has_interrupt = true;
  } else if (is(kTimeoutCode) && timeout_resumes()) {
    try_.timeout_frame = interpreter_.frame();
  } else {
    try_.has_event |= is(kTimeoutCode) || std::ranges::any_of(kEventCodes, is);
  }
}

bool Handlers::is_in_returning_handler() {
  if (interpreter_.frame() < try_.timeout_frame) return true;
  try_.timeout_frame = 0;
  if (!try_.has_interrupt) return false;
  Value flag{};
  interpreter_.original<void(int, Value*)>(Operation::get_special)(interpreter_.layout().in_interrupt_special,
                                                                   &flag);
  return flag.magnitude() != 0;
}

bool Handlers::forbid_restart() {
  return is_in_returning_handler() || try_.has_event || interpreter_.is_in_trap();
}

}  // namespace larch::gtm
