#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "tree/operations.h"

namespace larch {

// A view of encoded nodes in one buffer, through a list of their starts that is in the order of their keys.
class SortedNodes {
 public:
  SortedNodes(std::string_view buffer, std::span<const uint32_t> starts) : buffer_(buffer), starts_(starts) {}

  size_t size() const { return starts_.size(); }
  // The position of the first node at or after the key.
  size_t lower_bound(std::string_view key) const;
  std::optional<std::string_view> get(std::string_view key) const;

  std::string_view key(size_t position) const {
    return codec::Decoder(from(position)).next<std::string_view>();
  }
  std::string_view value(size_t position) const {
    return codec::Decoder(from(position)).next<NodeView>().value;
  }
  std::string_view encoded(size_t position) const { return {from(position).data(), value(position).end()}; }

 private:
  std::string_view from(size_t position) const { return buffer_.substr(starts_[position]); }

  std::string_view buffer_;
  std::span<const uint32_t> starts_;
};

}  // namespace larch
