#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "tree/key.h"

namespace larch {

// The first bytes of a key, hashed as they are passed. With none, it stands for the whole tree.
struct Root {
  size_t size = 0;
  uint64_t state = 0xcbf29ce484222325;

  uint32_t hash() const { return static_cast<uint32_t>(state >> 32); }
  // Goes on through the next name or subscript. False if the key ends first.
  bool descend(std::string_view key) {
    while (size < key.size()) {
      const auto byte = static_cast<uint8_t>(key[size++]);
      state = (state ^ byte) * 0x9e3779b97f4a7c15;
      if (byte == 0) return true;
    }
    return false;
  }
  Root whole(std::string_view key) const {
    Root root = *this;
    while (root.descend(key)) continue;
    return root;
  }
};

// The bounds of a span that is not empty, which start with just `common` bytes alike.
struct SpanView {
  std::string_view begin;
  std::string_view end;
  size_t common = 0;

  bool is_one_node() const {
    return common == begin.size() && end.size() == common + 1 && end.back() == '\0';
  }
  // In the subtree of the key that is so many bytes of `begin`.
  bool lies_within(size_t root) const {
    return root <= common || (root == common + 1 && end.size() == root && end.back() == '\1');
  }
};

// The hashes under which a span is filed. Any thread can work them out.
struct Lineage {
  static constexpr size_t kDepths = 4;  // A global, and three subscripts.

  static Lineage of(const Span& span) {
    const SpanView view{span.begin, span.end, shared_bytes(span.begin, span.end)};
    Lineage lineage;
    Root deepest;
    for (Root root; lineage.depth < kDepths && root.descend(span.begin) && view.lies_within(root.size);)
      lineage.subtrees[lineage.depth++] = (deepest = root).hash();
    lineage.is_one_node = lineage.depth > 0 && view.is_one_node();
    lineage.own = (lineage.is_one_node ? deepest.whole(span.begin) : deepest).hash();
    return lineage;
  }

  std::array<uint32_t, kDepths> subtrees{};  // The first `depth` hold all of it.
  uint32_t own = 0;                          // Of its one node, or else of the last of those.
  uint8_t depth = 0;
  bool is_one_node = false;
};

}  // namespace larch
