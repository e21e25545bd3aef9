#pragma once

#include "base/time.h"

// Tells whether this process's tables still fit in memory, its own or the kernel's.
namespace larch::storage {

// Lasts for one read of a table, on the thread that makes it.
class TableRead {
 public:
  TableRead();
  TableRead(const TableRead&) = delete;
  TableRead& operator=(const TableRead&) = delete;
  ~TableRead();

 private:
  const Instant began_ = BootClock::now();
};
// How long the oldest of those has been waiting. Background threads don't count, since they may just starve.
Duration wait_for_table(Instant now);
// The last time that one of those reached a disk.
Instant last_disk_read();

}  // namespace larch::storage
