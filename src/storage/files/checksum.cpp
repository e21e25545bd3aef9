#include "storage/files/checksum.h"

#include <fmt/core.h>
#include <xxhash.h>

namespace larch::storage {

Checksum::Checksum() : state_(XXH3_createState(), XXH3_freeState) { XXH3_128bits_reset(state_.get()); }

void Checksum::add(std::string_view bytes) { XXH3_128bits_update(state_.get(), bytes.data(), bytes.size()); }

void Checksum::add(const File& file) {
  constexpr uint64_t kStep = 1 << 20;
  const uint64_t size = file.size();
  for (uint64_t offset = 0; offset < size; offset += kStep) {
    add(file.read(offset, std::min(kStep, size - offset)));
  }
}

std::string Checksum::text() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

}  // namespace larch::storage
