// For LD_PRELOAD. LARCH_DISK_FAULT names a symbolic link, whose target is the fault to show from then on:
//   full:TEXT   writes fail with ENOSPC
//   lose:TEXT   writes vanish until the next sync, which fails; the link is then removed
//   stall:TEXT  syncs wait until the link is removed
//   slow:TEXT   each sync takes 0.2 s
//   crawl:TEXT  each read takes 0.5 s, and first makes a file that is named as the link with .read added
//   drag:TEXT   each read takes 5 ms
//   sectors:FROM:TO:INODE  those bytes can't be read until whole blocks are written over them
//   size:MIB:FOLDER  the folder is on a disk of that size
//   leap:SECONDS     the wall clock is that far ahead, as when a snapshot is resumed
// Only files with TEXT in their paths are affected.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <optional>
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

bool meets_bad_sectors(int descriptor, size_t size, uint64_t offset) {
  const std::string chosen = control() == nullptr ? "" : target_of(control());
  if (!chosen.starts_with("sectors:")) return false;
  const size_t to = chosen.find(':', 8) + 1;
  struct stat file {};
  return fstat(descriptor, &file) == 0 && file.st_ino == std::stoull(chosen.substr(chosen.rfind(':') + 1)) &&
         offset + size > std::stoull(chosen.substr(8)) && offset < std::stoull(chosen.substr(to));
}

struct SmallDisk {
  uint64_t capacity = 0;
  std::string folder;

  uint64_t free() const {
    uint64_t used = 0;
    std::error_code gone;
    for (std::filesystem::recursive_directory_iterator at(folder, gone), end; at != end; at.increment(gone)) {
      struct stat file {};
      if (lstat(at->path().c_str(), &file) == 0) used += file.st_size;
    }
    return capacity - std::min(used, capacity);
  }
};

std::optional<SmallDisk> small_disk_under(const std::string& path) {
  const std::string chosen = control() == nullptr ? "" : target_of(control());
  if (!chosen.starts_with("size:")) return std::nullopt;
  const SmallDisk disk{std::stoull(chosen.substr(5)) << 20, chosen.substr(chosen.find('/'))};
  return path.starts_with(disk.folder) ? std::optional(disk) : std::nullopt;
}

bool is_full(int descriptor) {
  const auto disk = small_disk_under(target_of("/proc/self/fd/" + std::to_string(descriptor)));
  return shows("full:", descriptor) || (disk && disk->free() == 0);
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
  if (is_full(descriptor)) return fail(ENOSPC);
  if (shows("lose:", descriptor)) return static_cast<ssize_t>(size);
  return call_real<ssize_t>(name, descriptor, bytes, size, offset...);
}

int faulty_sync(const char* name, int descriptor) {
  while (shows("stall:", descriptor)) usleep(10'000);
  if (shows("slow:", descriptor)) usleep(200'000);
  if (!shows("lose:", descriptor)) return call_real<int>(name, descriptor);
  unlink(control());
  return fail(EIO);
}

}  // namespace

int before_aio_write(iocb& call) {
  const int descriptor = static_cast<int>(call.aio_fildes);
  const bool full = is_full(descriptor);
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
  if (meets_bad_sectors(descriptor, size, offset)) {
    if (size % 4096 != 0) return fail(EIO);  // Linux would first read the rest of the block.
    unlink(control());
  }
  return faulty_write("pwrite", descriptor, bytes, size, offset);
}
ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  if (meets_bad_sectors(descriptor, size, offset))  // As Linux reports a drive's medium error.
    return fail((fcntl(descriptor, F_GETFL) & O_DIRECT) != 0 ? ENODATA : EIO);
  if (shows("crawl:", descriptor)) {
    close(creat((std::string(control()) + ".read").c_str(), 0600));
    usleep(500'000);
  }
  if (shows("drag:", descriptor)) usleep(5'000);
  return call_real<ssize_t>("pread", descriptor, bytes, size, offset);
}
int statvfs(const char* path, struct statvfs* found) noexcept {
  const int result = call_real<int>("statvfs", path, found);
  if (const auto disk = small_disk_under(path)) {
    found->f_blocks = disk->capacity / found->f_frsize;
    found->f_bfree = found->f_bavail = disk->free() / found->f_frsize;
  }
  return result;
}
int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  std::array<char, 32> chosen{};  // The allocator reads clocks, so this allocates nothing.
  if (clock == CLOCK_REALTIME && control() != nullptr &&
      readlink(control(), chosen.data(), chosen.size() - 1) > 0 &&
      std::string_view(chosen.data()).starts_with("leap:")) {
    time->tv_sec += std::strtol(&chosen[5], nullptr, 10);
  }
  return result;
}
int fdatasync(int descriptor) { return faulty_sync("fdatasync", descriptor); }
int fsync(int descriptor) { return faulty_sync("fsync", descriptor); }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
