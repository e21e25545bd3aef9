#include "feed/kept/shelf.h"

#include <fcntl.h>

#include <utility>

#include "storage/files/crc32c.h"

namespace larch::feed {
namespace {

constexpr uint64_t kFileBytes = 256 << 20;

}  // namespace

Shelf::Slot Shelf::put(std::string_view bytes) {
  std::shared_ptr<const storage::File> file = last_.lock();
  if (!file || end_ >= kFileBytes) {
    if (!exists(folder_)) storage::make_folder(folder_);
    last_ = file = std::make_shared<const storage::File>(folder_ / "shelf", O_RDWR | O_CREAT | O_TRUNC);
    end_ = 0;
    std::filesystem::remove(file->path());
  }
  file->write(end_, bytes);
  file->start_writeback(end_, bytes.size());
  return {file, std::exchange(end_, end_ + bytes.size()), bytes.size(), storage::crc32c(bytes)};
}

std::string Shelf::Slot::read() const {
  std::string found = file->read(offset, bytes);
  if (found.size() != bytes || storage::crc32c(found) != checksum)
    throw std::system_error(EIO, std::generic_category(), file->path().string() + " is damaged");
  return found;
}

}  // namespace larch::feed
