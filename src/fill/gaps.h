#pragma once

#include <vector>

#include "tree/key.h"
#include "tree/nodes.h"

// Charts grow by lists, such as ^PAT(7,"ORD",n), and programs mostly read a list's header and its newest
// entries. So a fill may leave out the middle of each long list.
namespace larch::fill {

// How many nodes to keep at the front and at the back of each list. With zero for either, all are kept.
struct Ends {
  uint16_t front = 0;
  uint16_t back = 0;

  explicit operator bool() const { return front > 0 && back > 0; }
  bool operator==(const Ends&) const = default;
};

inline constexpr size_t kMaxGaps = 32;

// The middles of the lists among one chart's nodes, in order, but for one that `wanted` is in or next to.
// A list is a long subtree of the second subscript, or all that lies between two of those.
std::vector<Span> gaps_in(const Nodes& nodes, Ends ends, std::string_view wanted);

// What is left of the span, in order.
std::vector<Span> parts_of(const Span& span, const std::vector<Span>& gaps);

// The nodes that lie in these spans, which are in order.
Nodes nodes_in(const Nodes& nodes, const std::vector<Span>& spans);

}  // namespace larch::fill
