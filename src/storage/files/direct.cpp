#include "storage/files/direct.h"

#include <fcntl.h>

#include <memory>

namespace larch::storage {

Blocks::Blocks(size_t least, std::string& storage) : size_(round_up(least)) {
  storage.resize(size_ + kBlockBytes);
  void* start = storage.data();
  size_t space = storage.size();
  data_ = static_cast<char*>(std::align(kBlockBytes, size_, start, space));
}

File open_direct(const Path& path, int flags) {
  try {
    return {path, flags | O_DIRECT};
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;
  }
  File file(path, flags);
  file.forget_cached();
  return file;
}

std::string_view read_direct(const File& file, uint64_t offset, uint64_t size, std::string& buffer) {
  const uint64_t lead = offset - round_down(offset);
  Blocks blocks(lead + size, buffer);
  const size_t count = file.read_into(offset - lead, {blocks.data(), blocks.view().size()});
  return blocks.view().substr(0, count).substr(std::min(lead, count), size);
}

std::optional<std::string_view> try_read(const File& file, uint64_t offset, uint64_t size,
                                         std::string& buffer) {
  try {
    return read_direct(file, offset, size, buffer);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::io_error) throw;
    return std::nullopt;
  }
}

}  // namespace larch::storage
