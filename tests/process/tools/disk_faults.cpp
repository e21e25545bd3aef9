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

int faulty_sync(const char* name, int descriptor) {
  while (shows("stall:", descriptor)) usleep(10'000);
  if (!shows("lose:", descriptor)) return call_real<int>(name, descriptor);
  unlink(control());
  return fail(EIO);
}

}  // namespace

int before_aio_write(iocb& call) {
  const int descriptor = static_cast<int>(call.aio_fildes);
  const bool full = shows("full:", descriptor);
  static const int nowhere = open("/dev/null", O_WRONLY | O_CLOEXEC);
  if (full || shows("lose:", descriptor)) call.aio_fildes = nowhere;
  return full ? ENOSPC : 0;
}

int finish_aio_sync(int descriptor) { return faulty_sync("fdatasync", descriptor) == 0 ? 0 : errno; }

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
