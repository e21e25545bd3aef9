#pragma once

#include <optional>

#include "state/machine.h"
#include "state/tables.h"
#include "wire/session_messages.h"

namespace larch::state {

// See Machine::preview.
std::optional<Result> preview(Tables& tables, const wire::Request& request);
std::vector<TakenLock> find_taken(const Tables& tables, SessionId session,
                                  const std::vector<ClaimedLock>& locks);

}  // namespace larch::state
