#pragma once

#include <algorithm>
#include <vector>

#include "tree/key.h"
#include "tree/provenance.h"

namespace larch::server {

// Spans that new writes are kept out of, for as long as this lives. Those that were on their way still come.
struct Cordon {
  std::vector<Span> spans;  // In order, and without overlaps.
  InputNumber last_write;   // No later input writes in them.

  bool overlaps(const Span& span) const {
    const auto first = std::ranges::upper_bound(spans, span.begin, {}, &Span::end);
    return first != spans.end() && first->overlaps(span);
  }
  bool covers(const Span& span) const {
    const auto first = std::ranges::upper_bound(spans, span.begin, {}, &Span::end);
    return span.empty() || (first != spans.end() && first->begin <= span.begin && span.end <= first->end);
  }
};

}  // namespace larch::server
