#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tree/sorted_nodes.h"
#include "wire/session_messages.h"

namespace larch::cache {

// Every node of one span, in order, in one buffer. It never changes: a write makes a new one.
class Range {
 public:
  // Null if the nodes can't be decoded.
  static std::shared_ptr<const Range> make(Span span, Nodes nodes);

  // Of bytes that copy_to() wrote. Without a `keeper` they may change meanwhile: any call may then give
  // nonsense or throw, but none strays outside them. Null if the extent doesn't lie in `memory`.
  static std::shared_ptr<const Range> view(Span span, std::span<const char> memory,
                                           const wire::Extent& extent,
                                           std::shared_ptr<const void> keeper = {});

  Range() = default;
  Range(const Range&) = delete;
  Range& operator=(const Range&) = delete;

  const Span& span() const { return span_; }
  std::string_view packed() const { return packed_; }
  const std::optional<wire::Extent>& extent() const { return extent_; }  // Of a view.
  size_t content_bytes() const { return starts_.size_bytes() + packed_.size(); }
  // Writes content_bytes() at that offset, which must be aligned.
  wire::Extent copy_to(std::span<char> memory, size_t offset) const;
  size_t size() const { return starts_.size(); }
  size_t bytes() const;  // Of memory that it keeps, with an allowance for the entry that holds it.

  size_t bytes_in(const Span& part) const {
    return start_of(lower_bound(part.end)) - start_of(lower_bound(part.begin));
  }

  SortedNodes sorted() const { return {packed_, starts_}; }
  // The position of the first node at or after the key.
  size_t lower_bound(std::string_view key) const { return sorted().lower_bound(key); }
  std::string_view key(size_t position) const { return sorted().key(position); }
  std::string_view value(size_t position) const { return sorted().value(position); }
  std::optional<std::string_view> get(std::string_view key) const { return sorted().get(key); }

  Nodes nodes_in(const Span& part) const {
    return {std::string(packed_.substr(start_of(lower_bound(part.begin)), bytes_in(part)))};
  }

  // The range after updates that overlap it, each of which lies wholly beyond the last. Null if one fails on
  // this data.
  std::shared_ptr<const Range> updated(std::span<const Update> updates) const;
  // The range with `part` emptied, but for `written`, which is one node in it or none.
  std::shared_ptr<const Range> replaced(const Span& part, const Nodes& written) const;

 private:
  std::shared_ptr<Range> successor() const;  // Empty, with room to grow a little.
  void append(const Range& other, size_t first, size_t last);
  void append(const Nodes& one_or_none);
  void finish(const Range& other, size_t first);  // With the rest of the other.
  size_t start_of(size_t position) const { return position < size() ? starts_[position] : packed_.size(); }

  Span span_;
  std::string_view packed_;
  std::span<const uint32_t> starts_;  // Of each node in the buffer.

  // Either it has the bytes itself, or it is a view.
  std::string own_packed_;
  std::vector<uint32_t> own_starts_;
  std::optional<wire::Extent> extent_;
  std::shared_ptr<const void> keeper_;
};

}  // namespace larch::cache
