#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The tree holds bytes. These are for the extracts of M systems that run in UTF-8 mode.
namespace larch::utf8 {

struct Character {
  uint32_t code = 0;
  size_t size = 0;
};

constexpr bool is_character(uint32_t code) { return code < 0xd800 || (code >= 0xe000 && code <= 0x10ffff); }
// Controls would steer a terminal, and separators and marks of direction would let one text pass for another.
constexpr bool is_shown(uint32_t code) {
  const auto is_in = [code](uint32_t first, uint32_t last) { return code >= first && code <= last; };
  return code >= ' ' && !is_in(0x7f, 0x9f) && !is_in(0x2028, 0x202e) && !is_in(0x2066, 0x2069) &&
         code != 0xfffd;
}
void append(uint32_t code, std::string& out);
// None unless the text starts with a character in its shortest form.
std::optional<Character> first_character(std::string_view text);
bool is_valid(std::string_view text);

}  // namespace larch::utf8
