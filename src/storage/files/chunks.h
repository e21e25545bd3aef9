#pragma once

#include "storage/files/cipher.h"

namespace larch::storage {

// How a File is stored under a folder's key: its label, which names its Cipher, and then chunks that are
// encrypted one by one, so that any can be read. Calls are File's.
class Chunks {
 public:
  static constexpr uint64_t kLabelBytes = 32;
  static constexpr uint64_t kChunkBytes = 16 << 10;

  Chunks(File raw, bool writes, std::string_view label);

  static uint64_t size_within(uint64_t stored_bytes);
  const File& raw() const { return raw_; }
  const std::string& label() const { return label_; }
  size_t read_into(uint64_t offset, std::span<char> buffer) const;
  void write(uint64_t offset, std::string_view bytes) const;

 private:
  const File raw_;
  const std::string label_;
  const Cipher cipher_;
};

}  // namespace larch::storage
