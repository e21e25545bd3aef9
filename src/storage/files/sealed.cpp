#include "storage/files/sealed.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/file.h"
#include "storage/files/checksum.h"
#include "storage/files/cipher.h"

namespace larch::storage {
namespace fs = std::filesystem;

void write_sealed(const Path& path, std::string_view bytes) {
  const std::optional<Cipher> cipher = Cipher::of(path);
  replace_file(path, cipher ? cipher->encrypt(bytes) : fmt::format("{}\n{}", Checksum::of(bytes), bytes),
               fs::perms::owner_read | fs::perms::owner_write);
  sync_folder(fs::absolute(path).parent_path());
}

std::string read_sealed(const Path& path) {
  const std::string sealed = read_file(path);
  if (const std::optional<Cipher> cipher = Cipher::of(path)) {
    if (std::optional<std::string> bytes = cipher->decrypt(sealed)) return std::move(*bytes);
    throw Damaged(fmt::format("{} fails its authentication", path.string()));
  }
  std::string bytes = sealed.substr(std::min(sealed.size(), Checksum::kDigits + 1));
  if (!sealed.starts_with(Checksum::of(bytes) + '\n')) {
    throw Damaged(fmt::format("{} fails its checksum", path.string()));
  }
  return bytes;
}

}  // namespace larch::storage
