#include "storage/files/disk_reads.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

namespace larch::storage {
namespace {

constexpr Duration kQuickestDisk = 20us;
constexpr int kNicenessOfReaders = 3;  // At most, of those that programs wait for.

std::atomic<Instant>& last() {
  static std::atomic<Instant> when = Instant::min();
  return when;
}

struct alignas(64) Reader {
  std::atomic<Instant> since = kNever;
};

// Beyond so many threads some share one, which can only hide a wait.
std::array<Reader, 256>& readers() {
  static std::array<Reader, 256> all;
  return all;
}

Reader& own_reader() {
  static std::atomic<size_t> next = 0;
  thread_local Reader unwatched;
  thread_local Reader& own =
      getpriority(PRIO_PROCESS, gettid()) > getpriority(PRIO_PROCESS, getpid()) + kNicenessOfReaders
          ? unwatched
          : readers().at(next++ % readers().size());
  return own;
}

}  // namespace

TableRead::TableRead() { own_reader().since.store(began_, std::memory_order_relaxed); }

// The clock alone would blame the disk whenever the thread had lost its core.
TableRead::~TableRead() {
  own_reader().since.store(kNever, std::memory_order_relaxed);
  const Instant ended = BootClock::now();
  if (ended - began_ < kQuickestDisk) return;
  thread_local int64_t blocks_read = 0;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  if (std::exchange(blocks_read, usage.ru_inblock) != usage.ru_inblock) last() = ended;
}

Duration wait_for_table(Instant now) {
  Instant oldest = now;
  for (const Reader& reader : readers())
    oldest = std::min(oldest, reader.since.load(std::memory_order_relaxed));
  return now - oldest;
}

Instant last_disk_read() { return last(); }

}  // namespace larch::storage
