#pragma once

#include "gtm/gnp/holds.h"
#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// ZSHOW and $ZJOBEXAM pass over remote regions. This adds Larch's locks to "L", and its regions to "G".
// `has_threads` if others may be in the engine's code.
void guard_zshow(const Interpreter& interpreter, const gnp::Holds& holds, bool has_threads);

}  // namespace larch::gtm
