#pragma once

#include <linux/aio_abi.h>

#include <optional>

#include "base/threads/spinner.h"
#include "storage/files/file.h"

namespace larch::storage {

// Writes to a file and then syncs its data. A thread that sleeps through each of those takes a fifth of a
// quick commit to wake, so where it may spin, it asks the kernel for both asynchronously. For one thread at a
// time.
class SyncWriter {
 public:
  explicit SyncWriter(Duration spin = {});
  ~SyncWriter();
  SyncWriter(const SyncWriter&) = delete;
  SyncWriter& operator=(const SyncWriter&) = delete;

  void write_and_sync(const File& file, uint64_t offset, std::string_view bytes);

 private:
  // None if the kernel didn't take the call, as when it is short of memory. The disk has then seen nothing.
  std::optional<size_t> run(const File& file, iocb call, std::string_view action);

  Spinner spinner_;
  aio_context_t context_ = 0;  // None if it doesn't spin, or the kernel has none to give.
};

}  // namespace larch::storage
