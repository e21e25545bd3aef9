#pragma once

#include "base/time.h"

// Tells whether this process's tables still fit in memory, its own or the kernel's.
namespace larch::storage {

// After a read of a table, on the thread that made it.
void note_table_read(Instant began, Instant ended);
// The last time that one of those reached a disk.
Instant last_disk_read();

}  // namespace larch::storage
