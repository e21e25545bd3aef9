#include "storage/files/sync_writer.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <ctime>

#include "storage/files/scan_pace.h"

namespace larch::storage {

SyncWriter::SyncWriter(Duration spin) : spinner_(spin) {
  if (spinner_.may_spin()) syscall(SYS_io_setup, 1, &context_);
}

SyncWriter::~SyncWriter() {
  if (context_ != 0) syscall(SYS_io_destroy, context_);
}

void SyncWriter::write_and_sync(const File& file, uint64_t offset, std::string_view bytes) {
  const Instant began = BootClock::now();
  const iocb write{.aio_lio_opcode = IOCB_CMD_PWRITE,
                   .aio_buf = reinterpret_cast<uint64_t>(bytes.data()),
                   .aio_nbytes = bytes.size(),
                   .aio_offset = static_cast<int64_t>(offset)};
  const size_t written = run(file, write, "write").value_or(0);
  file.write(offset + written, bytes.substr(written));
  if (!run(file, {.aio_lio_opcode = IOCB_CMD_FDSYNC}, "sync")) file.sync();
  const Instant ended = BootClock::now();
  ScanPace::of_process().on_sync(ended, ended - began);
}

std::optional<size_t> SyncWriter::run(const File& file, iocb call, std::string_view action) {
  call.aio_fildes = file.descriptor();
  iocb* calls = &call;
  if (context_ == 0 || syscall(SYS_io_submit, context_, 1L, &calls) != 1) return std::nullopt;

  io_event done{};
  const auto reap = [&](const timespec* patience) {
    const int64_t count = syscall(SYS_io_getevents, context_, 1L, 1L, &done, patience);
    file.check(count >= 0 || errno == EINTR, action);
    return count == 1;
  };
  constexpr timespec kNoWait{};
  if (!spinner_.spin(kNever, [&] { return reap(&kNoWait); })) {
    while (!reap(nullptr)) continue;
    spinner_.woke();
  }
  if (done.res < 0) errno = static_cast<int>(-done.res);
  file.check(done.res >= 0, action);
  return done.res;
}

}  // namespace larch::storage
