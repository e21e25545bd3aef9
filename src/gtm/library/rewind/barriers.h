#pragma once

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm::rewind {

// Makes a barrier of everything that the engine can call and that is not known to be pure.
void raise_barriers(const Interpreter& interpreter);

// A last QUIT returns from gtm_main, and calls nothing. Call this from anywhere beneath that function, except
// beneath M code, through which the stack can't be unwound.
void catch_last_quit();

}  // namespace larch::gtm::rewind
