#include "tree/utf8.h"

#include <bit>

namespace larch::utf8 {

void append(uint32_t code, std::string& out) {
  if (code < 0x80) return out.push_back(static_cast<char>(code));
  int following = 1;
  if (code >= 0x800) following = code < 0x10000 ? 2 : 3;
  out.push_back(static_cast<char>((0xff80U >> following) | (code >> (6 * following))));
  while (following-- > 0) out.push_back(static_cast<char>(0x80 | ((code >> (6 * following)) & 0x3f)));
}

std::optional<Character> first_character(std::string_view text) {
  if (text.empty()) return {};
  const auto lead = static_cast<uint8_t>(text.front());
  if (lead < 0x80) return Character{lead, 1};
  const auto size = static_cast<size_t>(std::countl_one(lead));
  if (size > 4) return {};
  uint32_t code = lead & (0x7fU >> size);
  for (const char byte : text.substr(1, size - 1)) code = (code << 6) | (static_cast<uint8_t>(byte) & 0x3fU);
  std::string again;
  if (is_character(code)) append(code, again);
  if (again != text.substr(0, size)) return {};
  return Character{code, size};
}

bool is_valid(std::string_view text) {
  while (const auto character = first_character(text)) text.remove_prefix(character->size);
  return text.empty();
}

}  // namespace larch::utf8
