#pragma once

#include "gtm/library/interpreter.h"

namespace larch::gtm {

// GT.M's LOCK, ZALLOCATE and ZDEALLOCATE count only the local names of a command, and share one flag with
// every other timeout. This mends what follows from that.
void guard_lock_commands(const Interpreter& interpreter);

// Changes with each such command.
uint64_t lock_command_number();
// How many names the one that is running gave, repeats included, less one for each local name.
size_t lock_names_given();
// Whether it has a timeout, and that has passed.
bool lock_has_timed_out();
// Refused after it has waited for a local name, a command would keep that name for good. If this returns
// true, tell the engine that it has its remote names. It then gives back the local ones, and fails.
bool fail_after_local_names();
bool is_lock_failing();  // Whether that has been settled for this command.

}  // namespace larch::gtm
