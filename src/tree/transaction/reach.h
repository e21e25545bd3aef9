#pragma once

#include "tree/operations.h"

namespace larch {

// What one answer rests on. Either span may be empty.
struct Seen {
  Span keys;      // Any write here may change it.
  Span occupied;  // Known only to hold some node, so only a removal may.
};
// For a checked read of live data, and the answer that it got.
Seen seen_by(const Read& read, const Result& answer);
// The same in pieces, which for a page of children leave out what lies below each.
std::vector<Seen> seen_in_page(const Page& page, const Result& answer);

// The keys that the answer could depend on, whatever the database holds. Each accepts unchecked input, and
// gives an empty span for a request that its check refuses, or that reads a view.
Span span_within_reach(const Read& read);
Span span_of(const Condition& condition);

}  // namespace larch
