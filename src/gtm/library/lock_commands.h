#pragma once

#include "base/time.h"
#include "gtm/library/interpreter.h"

namespace larch::gtm {

// GT.M's LOCK, ZALLOCATE and ZDEALLOCATE count only the local names of a command, and share one flag with
// every other timeout. This mends what follows from that.
void guard_lock_commands(const Interpreter& interpreter);

// Changes with each such command.
uint64_t lock_command_number();
// How often the one that is running gave its most frequent name, in any regions.
size_t most_repeats_of_a_name();
// Whether its timeout has passed, or a job interrupt is to be served. Then refuse it, unless it needn't wait.
bool lock_must_end();
// When its timeout ends, if no timer will say so. YottaDB sets none.
Instant lock_deadline();
// If it was refused for an interrupt, it then starts again with the time that is left, as on a local file.
void on_lock_refused();
// Call it if a command that has waited for a local name is refused or gets an error. It then frees that name.
void on_failure_after_local_wait();

}  // namespace larch::gtm
