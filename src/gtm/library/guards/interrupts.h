#pragma once

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// A job interrupt or $ZTIMEOUT that comes in a wait for Larch is still pending in the commands that follow.
// This has it served where it does no harm: never inside a MERGE or a ZWRITE, after which the engine would go
// back and repeat what it had done, and at once in a HANG or a READ.
void guard_interrupts(const Interpreter& interpreter);

}  // namespace larch::gtm
