#pragma once

#include <functional>

#include "base/time.h"
#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// GT.M's LOCK, ZALLOCATE and ZDEALLOCATE count only the local names of a command, and share one flag with
// every other timeout. This mends what follows from that.
void guard_lock_commands(const Interpreter& interpreter);

// Changes with each such command.
uint64_t lock_command_number();
// Whether one has begun to work out its names, and has yet to ask for them.
bool is_among_lock_names();
// Of the one that is running, in any regions.
bool lock_repeats_a_name_over(size_t most);
// Whether all locks are being freed by a LOCK that goes on to take others.
bool is_unlock_before_lock();
// Whether it has a timeout, and that has passed.
bool lock_has_timed_out();
Duration lock_time_left();
Instant end_of_lock_timeout();  // Or kNever.
// When that ends, if no timer will say so. YottaDB sets none, and none rings under a checkpoint.
Instant lock_deadline();
// Unless that is so, a command that is refused serves any job interrupt and tries again, as on a local file.
void on_lock_refused();
// The same even after its timeout, for a refusal that is not the cluster's. False if it is no M command.
bool make_lock_again();
// For that next attempt.
void restart_lock_timeout();
// Calls `hook` before each such attempt, with signals postponed. It may take a checkpoint.
void before_lock_retries(std::function<void()> hook);
// Call it if a command that has waited for a local name is refused or gets an error. It then frees that name.
void on_failure_after_local_wait();

// Whether a wait must end with a refusal, so that the command can serve an event.
bool lock_must_yield();
// Whether the command will raise a pending event, and so must be told of no error.
bool lock_error_makes_way();

}  // namespace larch::gtm
