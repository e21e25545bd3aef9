#pragma once

#include "gtm/library/engine/interpreter.h"

// A rewind goes back to before the TSTART, which would then give each try the whole of $ZMAXTPTIME.
namespace larch::gtm {

void guard_time_limit(const Interpreter& interpreter);
// For an outermost TSTART at that place in M's code, after its checkpoint. If it has run before, this lowers
// $ZMAXTPTIME to what is left, for as long as nothing looks at it.
void spend_time_limit(uintptr_t place);
void rewind_time_limit(bool has_met_write);  // Only then does the lost try count.
void pause_time_limit();                     // Its try has ended.
void restore_time_limit();

}  // namespace larch::gtm
