#pragma once

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// $ZPEEK, and so ^%PEEKBYNAME, reads a region's file header and shared memory, which Larch's regions lack.
// This answers kPeekedFields, and makes the rest an error.
void guard_peek(const Interpreter& interpreter);

}  // namespace larch::gtm
