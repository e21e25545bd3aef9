#pragma once

#include <algorithm>
#include <compare>
#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"

namespace larch {

inline constexpr size_t kMaxNameLength = 31;
inline constexpr size_t kMaxSubscripts = 31;
inline constexpr size_t kMaxKeyBytes = 1019;  // As GT.M counts it: Key::bytes and one more zero.
inline constexpr size_t kMaxValueBytes = 1 << 20;

// A reference such as ^PAT(7,"name"), encoded so that byte order is collation order: the name and then each
// subscript, each followed by a zero byte. So a node's subtree is every key that starts with its bytes.
// Building one checks only its integers; check() in tree/operations.h does the rest.
struct Key {
  std::string bytes;
  LARCH_FIELDS(bytes)

  // Key::of("PAT", 7, "name"). Text in canonical number form is that number.
  template <class... Subscripts>
  static Key of(std::string_view name, const Subscripts&... subscripts) {
    Key key;
    key.bytes.append(name).push_back('\0');
    (key.append(subscripts), ...);
    return key;
  }
  template <class... Subscripts>
  Key child(const Subscripts&... subscripts) const {
    Key key = *this;
    (key.append(subscripts), ...);
    return key;
  }
  Key& append(std::string_view subscript);
  Key& append(int64_t subscript);  // Throws `limit` if it has over 18 significant digits.
  template <std::unsigned_integral Number>
  requires(sizeof(Number) == sizeof(int64_t)) Key& append(Number subscript) {
    return append_integer(false, subscript);
  }
  // These would turn into an integer, and so name another node. Give them as text: ".01" or "B".
  template <class Other>
  requires std::floating_point<Other> || std::same_as<Other, char> Key& append(Other subscript) = delete;

  bool empty() const { return bytes.empty(); }
  std::string_view name() const;
  size_t depth() const;  // The number of subscripts.
  std::vector<std::string> subscripts() const;
  std::string last_subscript() const;                           // The name, if there are no subscripts.
  Key parent() const { return {std::string(parent_bytes())}; }  // Empty, if there are no subscripts.
  std::string_view parent_bytes() const;
  bool contains(const Key& other) const { return other.bytes.starts_with(bytes); }

  auto operator<=>(const Key&) const = default;

 private:
  Key& append_integer(bool is_negative, uint64_t magnitude);
};

// The name and first `depth` subscripts of Key::bytes, or nothing if it has fewer.
inline std::string_view ancestor_of(std::string_view key, size_t depth) {
  size_t size = 0;
  for (size_t parts = 0; parts <= depth; ++parts) {
    const size_t end = key.find('\0', size);
    if (end == std::string_view::npos || end == 0) return {};
    size = end + 1;
  }
  return key.substr(0, size);
}

// The same, but a key that has fewer stands for itself.
inline std::string_view ancestor_or_self(std::string_view key, size_t depth) {
  const std::string_view ancestor = ancestor_of(key, depth);
  return ancestor.empty() ? key : ancestor;
}

// How many bytes two keys start with alike.
inline size_t shared_bytes(std::string_view one, std::string_view other) {
  return std::mismatch(one.begin(), one.end(), other.begin(), other.end()).first - one.begin();
}

// The keys from `begin` up to, but not including, `end`. The bounds need not be well-formed keys.
struct Span {
  std::string begin;
  std::string end;
  LARCH_FIELDS(begin, end)

  static Span node(const Key& key) { return {key.bytes, key.bytes + '\0'}; }
  // The empty key's subtree is every global.
  static Span subtree(const Key& key) {
    if (key.empty()) return {"%", "\x7f"};
    Span span{key.bytes, key.bytes};
    span.end.back() = '\1';
    return span;
  }

  // The key with `depth` subscripts whose subtree holds the whole span, as part of `begin`. Or nothing.
  std::string_view enclosing(size_t depth) const;

  bool empty() const { return begin >= end; }
  // Whether it is fit to be taken from a client.
  bool is_sound() const { return !empty() && std::max(begin.size(), end.size()) <= 2 * kMaxKeyBytes; }
  bool contains(std::string_view key) const { return begin <= key && key < end; }
  bool overlaps(const Span& other) const { return begin < other.end && other.begin < end; }
  bool operator==(const Span&) const = default;
};

}  // namespace larch
