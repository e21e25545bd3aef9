#pragma once

#include "client/client.h"

// A load would undo the updates that were followed before it. So every load comes before a move's first
// batch, or after its end. Both calls throw std::runtime_error.
namespace larch::journals {

void admit_load(Session& session, Timeout patience, const std::function<void()>& load);
// To be held until the position says that the move is under way.
ScopedLock keep_loads_out(Session& session);

}  // namespace larch::journals
