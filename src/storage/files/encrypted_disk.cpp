#include "storage/files/encrypted_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "base/file.h"

namespace larch::storage {
namespace fs = std::filesystem;
namespace {

// Empty if it does.
std::string_view why_kernel_does_not_encrypt(const Path& folder) {
  const File opened(folder, O_PATH | O_DIRECTORY);
  struct statx status {};
  opened.check(::statx(opened.descriptor(), "", AT_EMPTY_PATH, 0, &status) == 0, "examine");
  if ((status.stx_attributes & STATX_ATTR_ENCRYPTED) != 0) {
    const net::Descriptor probe(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR));
    return !probe && errno == ENOKEY ? "is locked; give the kernel its key" : "";
  }
  if (passes_through_dm_crypt(
          fmt::format("/sys/dev/block/{}:{}", status.stx_dev_major, status.stx_dev_minor)))
    return "";
  return "is encrypted by neither fscrypt nor dm-crypt. Is its disk mounted?";
}

}  // namespace

void check_kernel_encrypts(const Path& folder) {
  Path nearest = fs::absolute(folder);
  while (!fs::exists(nearest)) nearest = nearest.parent_path();
  std::vector<Path> folders{nearest};
  if (fs::exists(folder)) {
    // One may be a link or a mount, as for a log on a disk of its own.
    std::ranges::copy_if(fs::directory_iterator(folder), std::back_inserter(folders),
                         [](const fs::directory_entry& each) { return each.is_directory(); });
  }
  for (const Path& each : folders) {
    if (const std::string_view why = why_kernel_does_not_encrypt(each); !why.empty())
      throw std::runtime_error(fmt::format("require_encryption is set, and {} {}", each.string(), why));
  }
}

// cryptsetup names its devices so. Those that it makes for integrity alone encrypt nothing.
bool passes_through_dm_crypt(const Path& device) {
  const std::string id = fs::exists(device / "dm/uuid") ? read_file(device / "dm/uuid") : "";
  if (id.starts_with("CRYPT-LUKS") || id.starts_with("CRYPT-PLAIN")) return true;
  if (fs::exists(device / "partition")) return passes_through_dm_crypt(fs::canonical(device).parent_path());
  const Path below = device / "slaves";
  return fs::exists(below) && !fs::is_empty(below) &&
         std::ranges::all_of(fs::directory_iterator(below), passes_through_dm_crypt);
}

}  // namespace larch::storage
