#pragma once

#include <string_view>

#include "tree/key.h"

// How the keys of a store are laid out.
namespace larch::storage {

// Every key of the tree and of the state machine's records. The store keeps its bookmark below them.
inline Span all_keys() { return {std::string("\0\1", 2), "\xff"}; }

// The key of the bookmark, which every write replaces. It sorts below all_keys().
inline constexpr std::string_view kBookmarkKey{"\0\0bookmark", 10};

// Each kind of record outside the tree has tables of its own. Its keys start with a zero byte and a letter.
inline std::string_view kind_of(std::string_view key) {
  return key.substr(0, key.size() >= 2 && key[0] == '\0' ? 2 : 0);
}

}  // namespace larch::storage
