#pragma once

#include "tree/operations.h"

namespace larch {

// The keys that the answer could depend on, whatever the database holds. Each accepts unchecked input, and
// gives an empty span for a request that its check refuses, or that reads a view.
Span span_within_reach(const Read& read);
Span span_of(const Condition& condition);

}  // namespace larch
