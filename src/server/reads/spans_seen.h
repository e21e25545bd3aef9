#pragma once

#include <vector>

#include "wire/session_messages.h"

namespace larch::server {

// Every key on which the answer could depend, whatever the database holds. Accepts unchecked reads.
Span span_within_reach(const Read& read);

// A few spans that, with the fill's, cover every key on which these answers depend.
std::vector<Span> spans_seen(const wire::Reads& reads, const wire::Answers& answers);

}  // namespace larch::server
