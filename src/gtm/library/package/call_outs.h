#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// Lets M code use the package `larch`, on the process's session. docs/gtm-call-outs.md describes it.
void enable_call_outs(Process& process);
// In a process that has no session: each call raises an error, and `error` gives that cause.
void refuse_call_outs(const Interpreter& interpreter, std::string_view cause);

}  // namespace larch::gtm
