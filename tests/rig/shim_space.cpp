// Part of the rig's shim. While the file `full` is in $RIG_UNDO, every disk seems to have 100 MiB free.
// Otherwise a link `free` there names the most bytes that it seems to have.
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int statvfs(const char* path, struct statvfs* found) noexcept {
  const int result = statvfs64(path, reinterpret_cast<struct statvfs64*>(found));
  const char* folder = std::getenv("RIG_UNDO");
  if (result != 0 || folder == nullptr) return result;
  std::array<char, 32> most{};
  if (access((folder + std::string("/full")).c_str(), F_OK) == 0) {
    found->f_bfree = found->f_bavail = (100 << 20) / found->f_frsize;
  } else if (readlink((folder + std::string("/free")).c_str(), most.data(), most.size() - 1) > 0) {
    found->f_bfree = found->f_bavail =
        std::min<fsblkcnt_t>(found->f_bavail, std::strtoull(most.data(), nullptr, 10) / found->f_frsize);
  }
  return result;
}
