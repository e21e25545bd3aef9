#include "storage/files/chunks.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/random.h"

namespace larch::storage {
namespace {

constexpr uint64_t kStoredChunkBytes = Chunks::kChunkBytes + Cipher::kAddedBytes;

uint64_t start_of_chunk(uint64_t number) { return Chunks::kLabelBytes + number * kStoredChunkBytes; }

std::string label_in(const File& raw, bool writes, std::string_view wanted) {
  std::string label = raw.read(0, Chunks::kLabelBytes);
  if (label.size() == Chunks::kLabelBytes) return label;
  label = wanted.size() == Chunks::kLabelBytes
              ? std::string(wanted)
              : fmt::format("{:016x}{:016x}", random_number(), random_number());
  if (writes) raw.write(0, label);
  return label;
}

}  // namespace

Chunks::Chunks(File raw, bool writes, std::string_view label)
    : raw_(std::move(raw)),
      label_(label_in(raw_, writes, label)),
      cipher_(Cipher::of(raw_.path(), label_).value()) {}

// A last chunk that is too short to be one counts as a byte, so that a reader meets it.
uint64_t Chunks::size_within(uint64_t stored_bytes) {
  const uint64_t chunks = stored_bytes - std::min(stored_bytes, kLabelBytes);
  const uint64_t rest = chunks % kStoredChunkBytes;
  return chunks / kStoredChunkBytes * kChunkBytes +
         (rest == 0 ? 0 : std::max(rest, Cipher::kAddedBytes + 1) - Cipher::kAddedBytes);
}

size_t Chunks::read_into(uint64_t offset, std::span<char> buffer) const {
  size_t filled = 0;
  for (uint64_t number = offset / kChunkBytes; filled < buffer.size(); ++number) {
    const std::string stored = raw_.read(start_of_chunk(number), kStoredChunkBytes);
    if (stored.empty()) break;
    const std::optional<std::string> chunk = cipher_.decrypt(stored, std::to_string(number));
    if (!chunk) {
      throw Damaged(fmt::format("{} fails its authentication at byte {}", raw_.path().string(),
                                start_of_chunk(number)));
    }
    const uint64_t skipped = std::min(offset + filled - number * kChunkBytes, chunk->size());
    filled += chunk->copy(&buffer[filled], buffer.size() - filled, skipped);
    if (chunk->size() < kChunkBytes) break;
  }
  return filled;
}

void Chunks::write(uint64_t offset, std::string_view bytes) const {
  const uint64_t first = offset / kChunkBytes;
  std::string chunk(offset % kChunkBytes, '\0');
  if (size_within(raw_.size()) != offset || read_into(first * kChunkBytes, chunk) != chunk.size())
    throw Damaged(
        fmt::format("{} does not end at byte {}, where it is written", raw_.path().string(), offset));
  std::string stored;
  stored.reserve((bytes.size() / kChunkBytes + 2) * kStoredChunkBytes);
  const uint64_t end = offset + bytes.size();
  for (uint64_t number = first; !bytes.empty(); ++number, chunk.clear()) {
    const std::string_view part = bytes.substr(0, kChunkBytes - chunk.size());
    bytes.remove_prefix(part.size());
    stored += cipher_.encrypt(chunk.empty() ? part : chunk.append(part), std::to_string(number));
  }
  LARCH_CHECK(stored.empty() || size_within(start_of_chunk(first) + stored.size()) == end);
  raw_.write(start_of_chunk(first), stored);
}

}  // namespace larch::storage
