#include "storage/as_owner.h"

#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>

namespace larch::storage {
namespace {

std::optional<struct stat> anothers(const Path& folder) {
  struct stat status {};
  if (::geteuid() != 0 || ::stat(folder.c_str(), &status) != 0 || status.st_uid == 0) return std::nullopt;
  return status;
}

}  // namespace

bool is_root_in_anothers(const Path& folder) { return anothers(folder).has_value(); }

AsOwner::AsOwner(const Path& folder) {
  if (const auto status = anothers(folder)) {
    ::setfsgid(status->st_gid);
    ::setfsuid(status->st_uid);
  }
}

AsOwner::~AsOwner() {
  ::setfsuid(::geteuid());
  ::setfsgid(::getegid());
}

}  // namespace larch::storage
