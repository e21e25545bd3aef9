#include "storage/files/as_owner.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <optional>

namespace larch::storage {
namespace {

std::optional<struct stat> anothers(const Path& folder) {
  struct stat status {};
  if (::geteuid() != 0 || ::stat(folder.c_str(), &status) != 0 || status.st_uid == 0) return std::nullopt;
  return status;
}

// The owner may reach its folder by a mount, and have no way through the parents that root names.
void keep_passing_through_folders() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  ::syscall(SYS_capget, &header, sets.data());
  sets[0].effective |= sets[0].permitted & CAP_TO_MASK(CAP_DAC_READ_SEARCH);
  ::syscall(SYS_capset, &header, sets.data());
}

// A share may give root's files to another user, as NFS does with root_squash. Only making one shows that.
std::optional<uid_t> owner_of_new_files(const Path& folder) {
  std::string probe = folder / ".probe-XXXXXX";
  const net::Descriptor made(::mkostemp(probe.data(), O_CLOEXEC));
  if (made.get() < 0) return std::nullopt;
  struct stat status {};
  const bool is_known = ::fstat(made.get(), &status) == 0;
  ::unlink(probe.c_str());
  return is_known ? std::optional(status.st_uid) : std::nullopt;
}

}  // namespace

bool is_root_in_anothers(const Path& folder) {
  const auto status = anothers(folder);
  return status && owner_of_new_files(folder) != status->st_uid;
}

AsOwner::AsOwner(const Path& folder) {
  if (const auto status = anothers(folder)) {
    ::setfsgid(status->st_gid);
    ::setfsuid(status->st_uid);
    keep_passing_through_folders();
  }
}

AsOwner::~AsOwner() {
  ::setfsuid(::geteuid());
  ::setfsgid(::getegid());
}

}  // namespace larch::storage
