#pragma once

#include "wire/session_messages.h"

namespace larch::wire {

bool frees_any_lock(const Command& command);  // Also as part of a Batch or a Commit.
// Whether it goes first under overload, so that load keeps no lock from being freed.
bool is_urgent(const Request& request);

}  // namespace larch::wire
