#pragma once

#include "instant.h"

namespace larch_fdw {

struct Traffic {
  int64_t requests = 0;
  int64_t nodes = 0;
};

// Goes forwards through the nodes of a subtree. It asks for its first page at once.
//
// A target is the bytes of a key, or the end of a key's Span::subtree.
class Cursor {
 public:
  // It may end anywhere from `bounds.end` on.
  Cursor(Instant& instant, larch::Key root, larch::Span bounds, bool wants_values, Traffic& traffic);
  Cursor(const Cursor&) = delete;
  Cursor& operator=(const Cursor&) = delete;

  // Each gives a node that lasts until the next call, or null at the end.
  const larch::NodeView* first() { return seek(bounds_.begin); }
  const larch::NodeView* next();
  const larch::NodeView* seek(std::string_view target);  // The first node from there on. It never goes back.

 private:
  void ask(larch::Key after);
  bool turn_page(std::string_view target, size_t skipped);

  Instant& instant_;
  const larch::Span bounds_;
  Traffic& traffic_;
  larch::Page asked_;
  std::optional<larch::Ticket> answer_;
  bool is_first_page_ = true;
  bool is_dense_ = false;
  larch::Result page_;
  larch::Nodes::Iterator place_{{}};
};

}  // namespace larch_fdw
