#include "storage/files/bad_sectors.h"

#include <fcntl.h>

#include "storage/files/direct.h"

namespace larch::storage {
namespace {

constexpr uint64_t kReadBytes = 1 << 20;
constexpr int kTries = 8;

bool can_read(const File& file, uint64_t offset) {
  std::string buffer;
  return try_read(file, offset, kReadBytes, buffer).has_value();
}

bool can_read_near(const Path& path) {
  for (const Path& folder : {path.parent_path(), path.parent_path().parent_path()}) {
    for (const auto& other : std::filesystem::directory_iterator(folder)) {
      if (other != path && other.is_regular_file() && other.file_size() > 0)
        return can_read(open_direct(other, O_RDONLY), 0);
    }
  }
  return false;
}

}  // namespace

bool has_bad_sector(const Path& path) try {
  const File file = open_direct(path, O_RDONLY);
  uint64_t offset = 0;
  while (offset < file.size() && can_read(file, offset)) offset += kReadBytes;
  for (int tries = 0; tries < kTries; ++tries) {
    if (can_read(file, offset) || !can_read_near(path)) return false;
  }
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace larch::storage
