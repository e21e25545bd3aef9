#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace larch {

// For a short part, which memmem can't skip far with. This tries three of its bytes at 16 places at once.
inline bool has_substring(std::string_view text, std::string_view part) {
  using Block = char __attribute__((vector_size(16)));
  const auto block_at = [&](size_t offset) {
    Block block;
    std::memcpy(&block, text.data() + offset, sizeof block);
    return block;
  };
  if (part.empty()) return true;
  const size_t last = part.size() - 1;
  for (; text.size() >= last + sizeof(Block); text.remove_prefix(sizeof(Block))) {
    const auto matches = (block_at(0) == part.front()) & (block_at(last) == part.back()) &
                         (block_at(last / 2) == part[last / 2]);
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(matches);
    if ((halves[0] | halves[1]) == 0) continue;
    if (text.substr(0, last + sizeof(Block)).find(part) != std::string_view::npos) return true;
  }
  return text.find(part) != std::string_view::npos;
}

}  // namespace larch
