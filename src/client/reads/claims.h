#pragma once

#include "tree/operations.h"
#include "tree/spans.h"

namespace larch::client {

// The global in which the span begins, if any.
inline Span global_at(const Span& span) {
  const size_t end = span.begin.find('\0');
  return end == std::string::npos ? Span{} : Span::subtree({span.begin.substr(0, end + 1)});
}

// If every try was cut short at a read, nobody knows all that the next needs. So it claims to write what they
// read, and from the third on the whole of those globals.
inline void widen_after_short_tries(Claim& claim, size_t lost_tries) {
  std::vector<Span> spans = std::move(claim.writes);
  for (const Span& span : claim.reads) {
    spans.push_back(span);
    if (const Span global = global_at(span); lost_tries > 1 && !global.empty()) spans.push_back(global);
  }
  claim.reads = claim.writes = coarsened(united(std::move(spans)), {kMaxClaimedSpans, 32 << 10});
}

}  // namespace larch::client
