#include "gtm/library/transactions/handlers.h"

#include <algorithm>

#include "gtm/library/engine/errors.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/rewind/rewind.h"

namespace larch::gtm {

void Handlers::intercept() {
  interpreter_.engine().before(interpreter_.engine().long_jump(), [this](Call& call) {
    if (call.argument<int>(1) == 1) on_jump();  // Other jumps stay within the engine.
  });
  interpreter_.before(Operation::zgoto_level, [this](Call& call) {
    // With no label, one that goes outwards is a return, which on_jump() will see. An error that is left
    // could still start a handler there, so not in the TSTART's own frame.
    const int level = call.argument<int>(0);
    const int target = level < 0 ? interpreter_.level() + level : level;
    try_.is_returning = target < try_.level && !is_in_interrupt() && (target > first_level_ || !has_error());
    if (!try_.is_returning) on_zgoto(level);
  });
  interpreter_.before(Operation::zgoto_label, [this](Call& call) { on_zgoto(call.argument<int>(3)); });
  rewind::keep_values(try_);  // The engine's table is rewound too.
  watch_.emplace(interpreter_, [this](Call&) { on_operation(); });
}

void Handlers::begin_transaction() {
  begin_try();
  first_level_ = interpreter_.level();
}

void Handlers::begin_try() {
  leave();
  try_ = {};
}

void Handlers::on_jump() {
  const auto is = [this](int code) {
    return without_severity(interpreter_.error_code()) == without_severity(code);
  };
  const bool is_returning = std::exchange(try_.is_returning, false);
  if (interpreter_.transaction_level() == 0 || is(kRestartCode)) return;
  try_.has_trapped = true;
  if (is(kInterruptCode) || is(kRepeatedInterruptCode)) {
    try_.has_interrupt = true;
    return;
  }
  const bool returns = is(kTimeoutCode) && timeout_resumes();
  const int level = interpreter_.level() + (returns ? 1 : 0);
  // An $ETRAP that has cleared its error and reached its end leaves that frame by one more jump.
  const bool is_event = is(kTimeoutCode) || std::ranges::any_of(kEventCodes, is);
  if (level < try_.level && !is_event && (is_returning || !has_error())) return leave();
  if (try_.level == 0) watch_->set(true);
  if (try_.level == 0 || level < try_.level) try_.level = level;
  // The engine doesn't survive a restart once a handler has run in the TSTART's own frame.
  try_.has_no_end |= !returns && (level <= first_level_ || is_event);
}

// The handler may go on at that level.
void Handlers::on_zgoto(int level) {
  if (!may_be_running()) return;
  const int target = level < 0 ? interpreter_.level() + level : level;
  try_.has_no_end |= try_.level == 0 || target <= first_level_ || is_in_interrupt();
  if (!try_.has_no_end) try_.level = std::min(try_.level, target);
}

// By its next read, the program could be as deep again in another call.
void Handlers::on_operation() {
  if (try_.level == 0 || interpreter_.frame() == try_.frame) return;
  try_.frame = interpreter_.frame();
  if (try_.has_no_end || interpreter_.transaction_level() == 0 || interpreter_.level() < try_.level) leave();
}

void Handlers::leave() {
  try_.frame = 0;
  if (std::exchange(try_.level, 0) != 0) watch_->set(false);
}

Value Handlers::special(int name) const {
  Value value{};
  interpreter_.original<void(int, Value*)>(Operation::get_special)(name, &value);
  return value;
}

bool Handlers::has_error() const { return special(interpreter_.layout().ecode_special).size != 0; }

bool Handlers::is_in_interrupt() const {
  return try_.has_interrupt && special(interpreter_.layout().in_interrupt_special).number() != 0;
}

bool Handlers::may_be_running() {
  if (!try_.has_trapped) return false;
  on_operation();
  return try_.has_no_end || interpreter_.is_in_trap() || try_.level != 0 || is_in_interrupt();
}

}  // namespace larch::gtm
