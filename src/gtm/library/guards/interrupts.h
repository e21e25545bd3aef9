#pragma once

#include "base/time.h"
#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// An event that comes in a wait for Larch is still pending in the commands that follow. This has it served at
// once in a HANG or a READ, and keeps a second from replacing it. A job interrupt or $ZTIMEOUT is never
// served inside a MERGE or a ZWRITE, after which the engine would go back and repeat what it had done.
void guard_interrupts(const Interpreter& interpreter);

// Whether an event is pending that the engine will raise as an error, such as Ctrl-C. It must be served in
// place of any error of Larch's. Or it would come at the first line of that error's trap, and so end the
// trap.
bool has_raising_event();
[[noreturn]] void serve_raising_event();
// Whether one is pending after which the engine starts the present command again.
bool has_resuming_event();
// Breaks whatever system call the engine is then in, which it makes again.
void break_wait_in(Duration time);
bool timeout_resumes();          // Whether $ZTIMEOUT has a vector.
Duration longest_transaction();  // $ZMAXTPTIME, or 0. Not for a signal's handler.
Instant timeout_time();          // Just before the last $ZTIMEOUT was to ring, or kNever.

}  // namespace larch::gtm
