#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tree/sorted_nodes.h"

namespace larch::cache {

// Every node of one span, in order, in one buffer. It never changes: a write makes a new one.
class Range {
 public:
  // Null if the nodes can't be decoded.
  static std::shared_ptr<const Range> make(Span span, Nodes nodes);

  const Span& span() const { return span_; }
  const Nodes& nodes() const { return nodes_; }
  size_t size() const { return starts_.size(); }
  size_t bytes() const;  // Of memory, with an allowance for the entry that holds it.

  size_t bytes_in(const Span& part) const {
    return start_of(lower_bound(part.end)) - start_of(lower_bound(part.begin));
  }

  // The position of the first node at or after the key.
  size_t lower_bound(std::string_view key) const { return sorted().lower_bound(key); }
  std::string_view key(size_t position) const { return sorted().key(position); }
  std::string_view value(size_t position) const { return sorted().value(position); }
  std::optional<std::string_view> get(std::string_view key) const { return sorted().get(key); }

  Nodes nodes_in(const Span& part) const {
    return {nodes_.packed.substr(start_of(lower_bound(part.begin)), bytes_in(part))};
  }

  // The range after an update that overlaps it. Null if the update fails on this data.
  std::shared_ptr<const Range> updated(const Update& update) const;
  // The range with `part` emptied, but for `written`, which is one node in it or none.
  std::shared_ptr<const Range> replaced(const Span& part, const Nodes& written) const;

 private:
  SortedNodes sorted() const { return {nodes_.packed, starts_}; }
  size_t start_of(size_t position) const {
    return position < size() ? starts_[position] : nodes_.packed.size();
  }

  Span span_;
  Nodes nodes_;
  std::vector<uint32_t> starts_;  // Of each node in the buffer.
};

}  // namespace larch::cache
