#pragma once

#include <optional>

#include "state/tables.h"

namespace larch::state {

// Carries out a checked transaction. None: a large merge is in its way, so it must be sent again.
// Throws Error if an update passes a limit. Unless it is ok, no reader and no lock call can tell that it
// came.
std::optional<Result> apply(Tables& tables, SessionId session, Commit&& commit, Advice advice);

// Its guesses and conditions, in that order, and its own updates.
Atomic group_of(Commit&& commit);
// Whether each of its locks is sure in the sense of LockTable::is_sure.
bool are_locks_sure(const Tables& tables, SessionId session, const Commit& commit);

}  // namespace larch::state
