#pragma once

#include <absl/functional/function_ref.h>

#include "rights/rights.h"
#include "wire/session_messages.h"

// Keeps from an agent what it may not read. Any thread may call these.
namespace larch::server {

// Clients read ^% to learn whether a session still lives. So without the right to it, it seems absent.
bool is_test_of_session(const Read& read);

// The refusal of the read, or else what `answer` gives, as if the tree ended at the edge of the rights.
Result answer_within(const RightsPtr& rights, const Read& read, absl::FunctionRef<Result()> answer);

// Narrowed to the readable subtree that holds its position. Without one, its bounds are empty.
wire::FillRequest narrowed(const RightsPtr& rights, wire::FillRequest request);

bool is_readable(const RightsPtr& rights, const Span& span);

// A conflict names another session's write or lock, which may have begun outside the rights.
void hide_unreadable(const RightsPtr& rights, wire::Reply& reply);

}  // namespace larch::server
