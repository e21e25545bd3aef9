#pragma once

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// YottaDB's C API returns the number that its error handler is given, and a remote region's errors give that
// 0, which means success. This has it given the error's code. ZYENCODE and ZYDECODE work through that API.
void guard_api_errors(const Interpreter& interpreter);

}  // namespace larch::gtm
