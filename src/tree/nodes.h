#pragma once

#include <iterator>
#include <string>
#include <string_view>

#include "base/codec.h"

namespace larch {

struct NodeView {
  std::string_view key;  // Key::bytes
  bool has_value = false;
  std::string_view value;
  LARCH_FIELDS(key, has_value, value)
};

// Many nodes in one buffer, so that a page crosses each hop without an allocation for each node.
struct Nodes {
  std::string packed;
  LARCH_FIELDS(packed)

  void add(const NodeView& node) { codec::Encoder(packed).put(node); }
  bool empty() const { return packed.empty(); }
  bool operator==(const Nodes&) const = default;

  class Iterator {
   public:
    explicit Iterator(std::string_view packed) : rest_(packed) { ++*this; }
    const NodeView& operator*() const { return node_; }
    Iterator& operator++() {
      ended_ = rest_.done();
      if (!ended_) rest_.get(node_);
      return *this;
    }
    bool operator==(std::default_sentinel_t /*end*/) const { return ended_; }

   private:
    codec::Decoder rest_;
    NodeView node_;
    bool ended_ = false;
  };
  Iterator begin() const { return Iterator(packed); }
  static std::default_sentinel_t end() { return {}; }
};

}  // namespace larch
