#pragma once

#include <vector>

#include "tree/key.h"

namespace larch {

// In order, and without overlaps. Spans that merely adjoin stay apart.
std::vector<Span> united(std::vector<Span> spans);
bool are_apart(const std::vector<Span>& spans);  // Whether they are so already.

// These take spans that are apart.
bool overlaps_any(const std::vector<Span>& spans, const Span& span);
bool is_within_one(const std::vector<Span>& spans, const Span& span);

// Makes one span of each walk through nodes and their values. It then also holds those nodes' descendants.
std::vector<Span> with_walks_joined(const std::vector<Span>& spans);

struct SpanBudget {
  size_t count = 0;
  size_t bytes = 0;  // Of their bounds. One span may pass this.
};
// Fewer spans that cover them all. The narrowest gaps are closed first: those whose sides start most alike.
std::vector<Span> coarsened(std::vector<Span> spans, SpanBudget most);

}  // namespace larch
