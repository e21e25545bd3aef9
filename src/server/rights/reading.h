#pragma once

#include <absl/functional/function_ref.h>

#include "rights/rights.h"
#include "wire/session_messages.h"

// Keeps from an agent what it may not read. Any thread may call these.
namespace larch::server {

// The refusal of the read, or else what `answer` gives, as if the tree ended at the edge of the rights.
Result answer_within(const wire::Reads& reads, const Read& read, absl::FunctionRef<Result()> answer);

// Narrowed to the readable subtree that holds its position. Without one, its bounds are empty.
wire::FillRequest narrowed(const RightsPtr& rights, wire::FillRequest request);

bool is_readable(const RightsPtr& rights, const Span& span);

// A conflict names another session's write or lock, which may have begun outside the rights.
void hide_unreadable(const RightsPtr& rights, wire::Reply& reply);

}  // namespace larch::server
