#pragma once

#include <vector>

#include "state/machine.h"
#include "state/tables.h"

namespace larch::state {

// One for each session whose heirs may have changed since the last call.
std::vector<Succession> take_successions(const Tables& tables, LockTable& locks);

}  // namespace larch::state
