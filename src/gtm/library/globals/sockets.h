#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// Answers the engine's socket calls for each region whose address is kInProcessAddress. All others go
// through.
void intercept_sockets(Process& process);

}  // namespace larch::gtm
