#pragma once

#include "consensus/members/epoch.h"

namespace larch::consensus {

// Releases up to 0.7.0 logged no epoch, so only the leap in the terms shows their forced elections.
inline bool was_forced_between(Term earlier, Term later) { return later > earlier + kForcedLeap / 2; }

}  // namespace larch::consensus
