#pragma once

#include <cstdint>
#include <string_view>

// RocksDB exports it, but installs no header for it.
namespace rocksdb::crc32c {
uint32_t Extend(uint32_t crc, const char* bytes, size_t size);  // NOLINT(readability-identifier-naming)
}  // namespace rocksdb::crc32c

namespace larch::storage {

// `before` is the checksum of any bytes that precede these.
inline uint32_t crc32c(std::string_view bytes, uint32_t before = 0) {
  return rocksdb::crc32c::Extend(before, bytes.data(), bytes.size());
}

}  // namespace larch::storage
