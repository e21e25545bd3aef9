#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// A timer flushes the screen in the middle of a LOCK's wait, and blocks after Ctrl-S or on a stalled
// connection. A file passes over such a waiter. This has it leave the cluster's queue meanwhile.
// It also keeps later output, a child's too, behind what a courier has yet to write.
void guard_blocked_output(Process& process);

}  // namespace larch::gtm
