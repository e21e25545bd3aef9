// For LD_PRELOAD into the rig's servers and agents.
//   RIG_SOURCE  The loopback address to dial from, by which the rig's proxies know who calls.
//   RIG_BYPASS  A folder with a link from each proxy's port to its server's, which is dialled instead.
//   RIG_DATA    A folder whose files can lose their unsynced writes.
//   RIG_UNDO    Where the means to that are kept: for each such file a hard link INODE, and in INODE.undo,
//   for each
//               write, its offset, the file's size and the count of the bytes it replaces, and then those
//               bytes. The link `delay` there names the microseconds that a sync takes, and `clock` the
//               seconds by which time(), which dates certificates, is ahead. While there is a link
//               `fail-read`, `fail-write` or `fail-sync`, one such call fails in as many as it names.
#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <random>
#include <string>

#include "aio_hook.h"

namespace {

std::string target_of(const std::string& link) {
  std::error_code no_link;
  return std::filesystem::read_symlink(link, no_link);
}

bool holds_data(int descriptor) {
  const char* data = std::getenv("RIG_DATA");
  return data != nullptr && target_of("/proc/self/fd/" + std::to_string(descriptor)).starts_with(data);
}

bool fails(const std::string& call, int descriptor) {
  const char* folder = std::getenv("RIG_UNDO");
  const std::string one_in = folder == nullptr ? "" : target_of(folder + ("/fail-" + call));
  if (one_in.empty() || !holds_data(descriptor) || std::random_device()() % std::stoul(one_in) != 0)
    return false;
  errno = call == "write" ? ENOSPC : EIO;
  return true;
}

// Makes the writes and syncs of one file take turns.
class TrackedFile {
 public:
  explicit TrackedFile(int descriptor) : path_("/proc/self/fd/" + std::to_string(descriptor)) {
    if (fstat(descriptor, &status_) != 0 || !S_ISREG(status_.st_mode) || !holds_data(descriptor)) return;
    static std::array<std::mutex, 1021> turns;
    turn_ = std::unique_lock(turns[status_.st_ino % turns.size()]);
    fstat(descriptor, &status_);
    link_ = undo_folder() + std::to_string(status_.st_ino);
  }

  explicit operator bool() const { return !link_.empty(); }

  void before_write(off_t offset, size_t size) const {
    linkat(AT_FDCWD, path_.c_str(), AT_FDCWD, link_.c_str(), AT_SYMLINK_FOLLOW);
    const int64_t replaced = std::clamp<int64_t>(status_.st_size - offset, 0, size);
    const std::array<int64_t, 3> header{offset, status_.st_size, replaced};
    std::string entry(sizeof header + replaced, '\0');
    std::memcpy(entry.data(), header.data(), sizeof header);
    const int file = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
    const int undo = open((link_ + ".undo").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    if (syscall(SYS_pread64, file, entry.data() + sizeof header, replaced, offset) != replaced ||
        syscall(SYS_write, undo, entry.data(), entry.size()) != std::ssize(entry)) {
      std::abort();
    }
    close(file);
    close(undo);
  }

  // The real disk need not be troubled, as only the rig ever cuts the power.
  int sync() const {
    usleep(std::strtoul(target_of(undo_folder() + "delay").c_str(), nullptr, 10));
    unlink((link_ + ".undo").c_str());
    unlink(link_.c_str());
    return 0;
  }

  off_t size() const { return status_.st_size; }

 private:
  static std::string undo_folder() { return std::getenv("RIG_UNDO") + std::string("/"); }

  std::string path_;
  struct stat status_ {};
  std::string link_;
  std::unique_lock<std::mutex> turn_;
};

}  // namespace

int before_aio_write(iocb& call) {
  const int descriptor = static_cast<int>(call.aio_fildes);
  const TrackedFile file(descriptor);
  if (file && fails("write", descriptor)) {
    call.aio_nbytes = 0;
    return errno;
  }
  if (file) file.before_write(call.aio_offset, call.aio_nbytes);
  return 0;
}

int finish_aio_sync(int descriptor) { return fdatasync(descriptor) == 0 ? 0 : errno; }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  return fails("read", descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, size, offset);
}

ssize_t write(int descriptor, const void* bytes, size_t size) {
  const TrackedFile file(descriptor);
  if (file) {
    if (fails("write", descriptor)) return -1;
    const bool appends = (fcntl(descriptor, F_GETFL) & O_APPEND) != 0;
    file.before_write(appends ? file.size() : lseek(descriptor, 0, SEEK_CUR), size);
  }
  return syscall(SYS_write, descriptor, bytes, size);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  const TrackedFile file(descriptor);
  if (file && fails("write", descriptor)) return -1;
  if (file) file.before_write(offset, size);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

int fdatasync(int descriptor) {
  if (fails("sync", descriptor)) return -1;
  const TrackedFile file(descriptor);
  return file ? file.sync() : 0;
}

int fsync(int descriptor) { return fdatasync(descriptor); }

time_t time(time_t* out) {
  timespec real{};
  clock_gettime(CLOCK_REALTIME, &real);
  if (const char* folder = std::getenv("RIG_UNDO")) {
    real.tv_sec += std::strtol(target_of(folder + std::string("/clock")).c_str(), nullptr, 10);
  }
  if (out != nullptr) *out = real.tv_sec;
  return real.tv_sec;
}

int connect(int descriptor, const sockaddr* address, socklen_t length) {
  if (const char* source = std::getenv("RIG_SOURCE"); source != nullptr && address->sa_family == AF_INET) {
    const sockaddr_in from{.sin_family = AF_INET, .sin_addr = {inet_addr(source)}};
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&from), sizeof from) != 0) return -1;
  }
  sockaddr_in direct{};
  if (const char* ports = std::getenv("RIG_BYPASS"); ports != nullptr && address->sa_family == AF_INET) {
    std::memcpy(&direct, address, sizeof direct);
    const std::string port = target_of(ports + ("/" + std::to_string(ntohs(direct.sin_port))));
    if (!port.empty()) direct.sin_port = htons(std::stoi(port));
    address = reinterpret_cast<const sockaddr*>(&direct);
  }
  return static_cast<int>(syscall(SYS_connect, descriptor, address, length));
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
