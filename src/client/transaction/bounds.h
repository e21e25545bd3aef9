#pragma once

#include <string>
#include <string_view>

#include "tree/key.h"
#include "tree/subscript.h"

// Positions between keys. Each is made from Key::bytes, and the empty key is the parent of every global.
namespace larch::client::bounds {

inline std::string past_node(std::string_view key) { return std::string(key) + '\0'; }

inline std::string past_subtree(std::string_view key) { return Span::subtree({std::string(key)}).end; }

inline Span descendants(const Key& root) {
  Span span = Span::subtree(root);
  if (!root.empty()) span.begin.push_back('\0');
  return span;
}

// The key from which a position was made.
inline std::string key_at(std::string_view position) {
  std::string key(position);
  if (position.ends_with(std::string_view("\0\0", 2))) key.pop_back();
  key.back() = '\0';
  return key;
}

// The child of `parent` that `key` is or descends from.
inline Key child_holding(std::string_view key, const Key& parent) {
  return {std::string(key.substr(0, key.find('\0', parent.bytes.size()) + 1))};
}

// Whether an Order or a Query from this key starts at an end of its siblings.
inline bool is_an_end(const Key& key) {
  return key.empty() || std::string_view(key.bytes).ends_with(std::string_view("\0\1\0", 3));
}

// Where a step over the children of `parent` has yet to look. Without `after`, that is all of them.
inline Span later_children(const Key& parent, const Key& after, bool reverse) {
  Span span = descendants(parent);
  if (after.empty()) return span;
  if (reverse) return {std::move(span.begin), after.bytes};
  return {past_subtree(after.bytes), std::move(span.end)};
}

}  // namespace larch::client::bounds
