# Callbacks can run on destroyed statics if an exit takes over 5 s (open)

**Found by** reasoning, when [the hold on callbacks](language-bindings.md#exiting-with-callbacks-unanswered) was built.

**How it shows.** `exit_check slow` aborts. `test_no_callback_runs_however_long_the_exit_takes` is its expected failure.

**Why it is open.** To the library, two programs look the same: a callback is due, and the exiting thread has been silent for 5 s. In one, a slow destructor has destroyed what the callback uses.
In the other, which 0.6.0's manual allows, a destructor is waiting for that callback. Holding callbacks for good mends the first, and hangs the second for ever while its sessions keep their locks.

**Weighed, and not built.** Releasing callbacks when the exiting thread makes a call misses a destructor that only waits. Looking in `/proc` for a wait with no timeout can't tell a wait for a callback from a `join`.
