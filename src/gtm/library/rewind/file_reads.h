#pragma once

#include "gtm/library/rewind/rewind.h"

// The engine reads a file in blocks, so most READs only take a line from its own memory. Those need no
// barrier. The call that fetches the next block is one, so a run sees no byte sooner than awaited calls
// would.
namespace larch::gtm::rewind {

void watch_file_reads(const Interpreter& interpreter);  // Before the barriers are raised.
// Call it before each of kWaits.
// Whether that one of kWaits is an untimed READ, outside a transaction, of a device that has proved to be a
// file.
bool is_file_read(Operation operation, Call& call);

}  // namespace larch::gtm::rewind
