#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// Lets the process defer its writes, by making each way in which the engine could tell the world of one wait
// until it is on two disks. Deferral ends for good as soon as there may be a way that the library can't see.
// Call it before sockets and jobs are intercepted, so that what the library answers itself is no barrier.
void defer_behind_barriers(Process& process);

}  // namespace larch::gtm
