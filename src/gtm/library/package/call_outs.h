#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// Lets M code use the package `larch`, on the process's session.
void enable_call_outs(Process& process);

}  // namespace larch::gtm
