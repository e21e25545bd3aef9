#pragma once

#include "base/time.h"

namespace larch {

// The calling thread's work so far: its computing, and its reads of a disk at 100 MB/s. Unlike a clock, this
// leaves out pauses, and waits for a busy core or disk.
Duration thread_effort();

}  // namespace larch
