#pragma once

#include <vector>

#include "tree/transaction/reach.h"
#include "wire/session_messages.h"

namespace larch::server {

// A few spans that cover every key on which these answers depend.
std::vector<Span> read_set(const wire::Reads& reads, const wire::Answers& answers);

}  // namespace larch::server
