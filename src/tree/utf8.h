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
void append(uint32_t code, std::string& out);
// None unless the text starts with a character in its shortest form.
std::optional<Character> first_character(std::string_view text);
bool is_valid(std::string_view text);

}  // namespace larch::utf8
