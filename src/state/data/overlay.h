#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "state/store.h"

namespace larch::state {

// Changes that are not yet written, laid over a reader. A cursor must not be used after a change.
class Overlay final : public Reader {
 public:
  using Nodes = decltype(Changes::nodes);
  using Cleared = std::map<std::string, std::string, std::less<>>;  // From begin to end; disjoint.

  explicit Overlay(Reader& base) : base_(base) {}
  // Else an overlay over an overlay would quietly be a copy of it.
  Overlay(const Overlay&) = delete;
  Overlay& operator=(const Overlay&) = delete;
  // The same changes, over another reader.
  Overlay(const Overlay& other, Reader& base)
      : base_(base), nodes_(other.nodes_), cleared_(other.cleared_), bytes_(other.bytes_) {}

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;

  // Without a value, removes the node.
  void put(std::string key, std::optional<std::string> value);
  void clear(Span span);

  // Gives another those changes that bear on this span.
  void copy_into(Overlay& other, const Span& span) const;

  size_t bytes() const { return bytes_; }
  // About what a copy takes.
  size_t memory() const {
    return bytes_ + nodes_.size() * sizeof(Nodes::value_type) + cleared_.size() * sizeof(Span);
  }
  // Leaves no changes here.
  Changes take();

 private:
  Reader& base_;
  Nodes nodes_;
  Cleared cleared_;
  size_t bytes_ = 0;
};

}  // namespace larch::state
