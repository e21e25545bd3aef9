#include "storage/files/disk_reads.h"

#include <sys/resource.h>

#include <atomic>
#include <utility>

namespace larch::storage {
namespace {

constexpr Duration kQuickestDisk = 20us;

std::atomic<Instant>& last() {
  static std::atomic<Instant> when = Instant::min();
  return when;
}

}  // namespace

// The clock alone would blame the disk whenever the thread had lost its core.
void note_table_read(Instant began, Instant ended) {
  if (ended - began < kQuickestDisk) return;
  thread_local int64_t blocks_read = 0;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  if (std::exchange(blocks_read, usage.ru_inblock) != usage.ru_inblock) last() = ended;
}

Instant last_disk_read() { return last(); }

}  // namespace larch::storage
