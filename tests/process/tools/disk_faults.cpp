// For LD_PRELOAD. LARCH_DISK_FAULT names a symbolic link, whose target is the fault to show from then on:
//   full:TEXT   writes fail with ENOSPC
//   lose:TEXT   writes vanish until the next sync, which fails; the link is then removed
//   stall:TEXT  syncs wait until the link is removed
// Only files with TEXT in their paths are affected.
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "aio_hook.h"

namespace {

const char* control() { return std::getenv("LARCH_DISK_FAULT"); }

std::string target_of(const std::string& link) {
  std::error_code no_link;
  return std::filesystem::read_symlink(link, no_link);
}

bool shows(const std::string& fault, int descriptor) {
  const std::string chosen = control() == nullptr ? "" : target_of(control());
  return chosen.starts_with(fault) &&
         target_of("/proc/self/fd/" + std::to_string(descriptor)).find(chosen.substr(fault.size())) !=
             std::string::npos;
}

int fail(int error) {
  errno = error;
  return -1;
}

template <class Result, class... Arguments>
Result call_real(const char* name, Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(dlsym(RTLD_NEXT, name))(arguments...);
}

template <class... Offset>
ssize_t faulty_write(const char* name, int descriptor, const void* bytes, size_t size, Offset... offset) {
  if (shows("full:", descriptor)) return fail(ENOSPC);
  if (shows("lose:", descriptor)) return static_cast<ssize_t>(size);
  return call_real<ssize_t>(name, descriptor, bytes, size, offset...);
}

bool sync_fails(int descriptor) {
  while (shows("stall:", descriptor)) usleep(10'000);
  if (!shows("lose:", descriptor)) return false;
  unlink(control());
  return true;
}

int faulty_sync(const char* name, int descriptor) {
  return sync_fails(descriptor) ? fail(EIO) : call_real<int>(name, descriptor);
}

}  // namespace

int before_aio(iocb& call) {
  const int descriptor = static_cast<int>(call.aio_fildes);
  if (call.aio_lio_opcode != IOCB_CMD_PWRITE) return sync_fails(descriptor) ? EIO : 0;
  if (shows("full:", descriptor)) return ENOSPC;
  static const int nowhere = open("/dev/null", O_WRONLY | O_CLOEXEC);
  if (shows("lose:", descriptor)) call.aio_fildes = nowhere;
  return 0;
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {
ssize_t write(int descriptor, const void* bytes, size_t size) {
  return faulty_write("write", descriptor, bytes, size);
}
ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return faulty_write("pwrite", descriptor, bytes, size, offset);
}
int fdatasync(int descriptor) { return faulty_sync("fdatasync", descriptor); }
int fsync(int descriptor) { return faulty_sync("fsync", descriptor); }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
