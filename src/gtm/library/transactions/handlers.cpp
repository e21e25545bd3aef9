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
    interpreter_.before(operation, [this](Call&) { try_.has_no_end |= may_be_running(); });
}

void Handlers::begin_transaction() {
  begin_try();
  first_level_ = interpreter_.level();
}

void Handlers::on_jump() {
  const auto is = [this](int code) {
    return without_severity(interpreter_.error_code()) == without_severity(code);
  };
  if (interpreter_.transaction_level() == 0 || is(kRestartCode)) return;
  try_.has_trapped = true;
  if (is(kInterruptCode) || is(kRepeatedInterruptCode)) {
    try_.has_interrupt = true;
    return;
  }
  const bool returns = is(kTimeoutCode) && timeout_resumes();
  const int level = interpreter_.level() + (returns ? 1 : 0);
  if (try_.level == 0 || level < try_.level) try_.level = level;
  // The engine doesn't survive a restart once a handler has run in the TSTART's own frame.
  try_.has_no_end |=
      !returns && (level <= first_level_ || is(kTimeoutCode) || std::ranges::any_of(kEventCodes, is));
}

bool Handlers::may_be_running() {
  if (!try_.has_trapped) return false;
  if (try_.has_no_end || interpreter_.is_in_trap()) return true;
  if (try_.level != 0 && interpreter_.level() >= try_.level) return true;
  try_.level = 0;
  if (!try_.has_interrupt) return false;
  Value flag{};
  interpreter_.original<void(int, Value*)>(Operation::get_special)(interpreter_.layout().in_interrupt_special,
                                                                   &flag);
  return flag.magnitude() != 0;
}

}  // namespace larch::gtm
