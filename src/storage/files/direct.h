#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/files/file.h"

// Reads and writes that pass the page cache by.
namespace larch::storage {

inline constexpr size_t kBlockBytes = 4096;

constexpr uint64_t round_down(uint64_t offset) { return offset / kBlockBytes * kBlockBytes; }
constexpr uint64_t round_up(uint64_t offset) { return round_down(offset + kBlockBytes - 1); }

// Whole blocks at an address that O_DIRECT accepts. They are zeroed if `storage` was empty.
class Blocks {
 public:
  Blocks(size_t least, std::string& storage);
  char* data() { return data_; }
  std::string_view view() const { return {data_, size_}; }

 private:
  size_t size_;
  char* data_;
};

// Where O_DIRECT is refused, the file's cached pages are dropped instead.
File open_direct(const Path& path, int flags);
// Any stretch of such a file. The result lies in `buffer`, and is short only at the end of the file.
std::string_view read_direct(const File& file, uint64_t offset, uint64_t size, std::string& buffer);
// The same, or none if the disk can't read it.
std::optional<std::string_view> try_read(const File& file, uint64_t offset, uint64_t size,
                                         std::string& buffer);

}  // namespace larch::storage
