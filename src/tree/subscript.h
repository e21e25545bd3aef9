#pragma once

#include <string>
#include <string_view>

#include "tree/number.h"

// One subscript as it stands in Key::bytes, less the zero byte that ends it. The encoding is GT.M's.
namespace larch::subscript {

inline constexpr std::string_view kEmpty = "\x01";

void encode(const Number& number, std::string& out);
void encode(std::string_view text, std::string& out);
// Accepts any bytes, but only well-formed ones give meaningful text.
std::string decode(std::string_view encoded);
// Whether encode() could have written this. No text has two encodings, so no node has two keys.
bool well_formed(std::string_view encoded);

// Removes the first name or subscript from the bytes of a key, and returns it.
inline std::string_view take(std::string_view& bytes) {
  const std::string_view first = bytes.substr(0, bytes.find('\0'));
  bytes.remove_prefix(std::min(first.size() + 1, bytes.size()));
  return first;
}

}  // namespace larch::subscript
