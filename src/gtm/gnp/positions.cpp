#include "gtm/gnp/positions.h"

#include <algorithm>

#include "tree/number.h"

namespace larch::gnp {
namespace {

constexpr std::string_view kEmptySubscript{"\x01\0", 2};
constexpr std::string_view kFirstLetters = "%ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
constexpr std::string_view kLaterLetters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

// What a name may hold at that offset, in byte order.
std::string_view letters_at(size_t offset) {
  if (offset >= kMaxNameLength) return {};
  return offset == 0 ? kFirstLetters : kLaterLetters;
}

size_t name_length_in(std::string_view text) {
  size_t length = 0;
  while (length < text.size() && letters_at(length).find(text[length]) != std::string_view::npos) ++length;
  return length;
}

// The greatest possible name below the text, or the empty key.
Key last_name_before(std::string_view text) {
  if (text.empty()) return {};
  const size_t offset = std::min(name_length_in(text), text.size() - 1);
  std::string name(text.substr(0, offset));
  const std::string_view letters = letters_at(offset);
  const auto* const above =
      std::lower_bound(letters.begin(), letters.end(), text[offset], std::char_traits<char>::lt);
  if (above != letters.begin()) {
    name.push_back(*std::prev(above));
    name.resize(kMaxNameLength, kLaterLetters.back());
  }
  return name.empty() ? Key{} : Key::of(name);
}

// The least possible name at or above the text, or the empty key.
Key first_name_from(std::string_view text) {
  const size_t length = name_length_in(text);
  if (length == text.size()) return Key::of(text.empty() ? kFirstLetters.substr(0, 1) : text);
  for (size_t offset = length + 1; offset-- > 0;) {
    const std::string_view letters = letters_at(offset);
    const auto* const above =
        std::upper_bound(letters.begin(), letters.end(), text[offset], std::char_traits<char>::lt);
    if (above != letters.end()) return Key::of(std::string(text.substr(0, offset)) + *above);
  }
  return {};
}

std::string_view without_step(std::string_view position) {
  if (!position.ends_with(kEmptySubscript)) throw Error(Status::invalid, "a search position is malformed");
  return position.substr(0, position.size() - kEmptySubscript.size());
}

// For $ORDER(x(""),-1) GT.M makes up a subscript of 0xff bytes that is too long to be a real one.
bool is_past_last_sibling(std::string_view position, size_t last_subscript) {
  return position.size() >= kMaxKeyBytes && last_subscript + 1 < position.size() &&
         position.find_first_not_of('\xff', last_subscript) == position.size() - 1;
}

}  // namespace

Order order_at(std::string_view position, size_t last_subscript, bool reverse) {
  if (last_subscript == 0) {
    const std::string_view name = position.substr(0, position.find('\0'));
    return {reverse ? first_name_from(name) : last_name_before(name), reverse};
  }
  if (!reverse) return {Key{std::string(without_step(position)) + '\0'}, false};
  if (!is_past_last_sibling(position, last_subscript)) return {Key{std::string(position)}, true};
  return {Key{std::string(position.substr(0, last_subscript)).append(kEmptySubscript)}, true};
}

// To YottaDB an empty last subscript stands before its siblings, and to a Query in reverse, after them.
Query reverse_query_at(std::string_view position) {
  if (!position.ends_with('\0' + std::string(kEmptySubscript))) return {Key{std::string(position)}, true};
  const std::string least_number = '-' + std::string(Number::kMaxDigits, '9') +
                                   std::string(Number::kMaxMagnitude - Number::kMaxDigits, '0');
  return {Key{std::string(without_step(position))}.append(least_number), true};
}

}  // namespace larch::gnp
