#include "gtm/setup/folder_id.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <system_error>

#include "base/file.h"
#include "base/random.h"

namespace larch::gtm {

std::string folder_id(const std::filesystem::path& folder, const SharedFolder& shared) {
  constexpr std::string_view kTokenFile = "larch.id";
  struct statx status {};
  if (::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
    throw std::system_error(errno, std::generic_category(), folder.string());
  return folder_id(status, [&] {
    if (!shared.keep(kTokenFile, SharedFolder::Access::all_read)) {
      replace_file(shared.workplace() / kTokenFile, std::to_string(random_number()));
      shared.add(kTokenFile, SharedFolder::Access::all_read);
    }
    return read_file(folder / kTokenFile);
  });
}

// A copy of a volume has the same inodes, and a new folder may get a deleted one's.
// The token is hashed, since any user of the folder may write it, and the id goes into commands.
std::string folder_id(const struct statx& status, const std::function<std::string()>& token) {
  const std::string birth = (status.stx_mask & STATX_BTIME) != 0
                                ? fmt::format("{}_{}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec)
                                : std::to_string(std::hash<std::string>()(token()));
  return fmt::format("{}_{}_{}_{}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino, birth);
}

}  // namespace larch::gtm
