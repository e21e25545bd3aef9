# A lock wait ignored job interrupts, and its timeout in an outage

**Found by** the developers of the library, who put both in the manual.

**Cause.** A `LOCK` waits inside its request, where the engine can't serve an interrupt. And the wait ended only when the cluster said how, since the lock might have been granted.

**Fix for interrupts.** The library refuses the lock, and calls the engine's function that serves events before the command returns. The engine then starts the command again, as it does for a file.
The library keeps the deadline, and forgets it at a `ZGOTO` or an error that leaves the handler, after which the same `LOCK` is a new one.

**Fix for timeouts.** Once the lease is in doubt, a call that is to end gets 1 s more. Then an unlock is queued behind it, and the program gets `CANCELLED`. The session's next call waits for both, or it would be aborted with the lock.
The unlock with which `LOCK ^A:1` begins is left behind in the same way.

**Test.** `test_interrupts_are_served_in_a_lock_wait_and_its_time_runs_on`, `test_a_lock_that_an_interrupt_left_has_its_whole_time_when_it_next_runs`, `test_a_timed_lock_ends_in_an_outage_and_a_late_grant_is_given_back`,
`test_an_outage_keeps_no_lock_from_its_timeout_or_an_interrupt`, `test_locks_over_all_regions_exclude_each_other_in_a_storm_of_interrupts`.

**Why not at the timeout itself.** The expected failure asked for an answer within 3 s of it, and a first fix gave `$TEST=0` after 2 s. But that says of a free name that somebody has it, which is a wrong answer, and which the rig's `locks-come-free` forbids.
An error that early would end programs in a slow failover or an agent's restart, which are promised to be only a delay (`test_a_short_outage_only_delays_a_timed_lock`). So in the first 10 s of an outage the answer is late and right.
That was at first true only of `:0`. A longer timeout [still gave `$TEST=0`](agent-restart-times-out-free-lock.md) while the agent was dead.

**What stays.** A `LOCK` behind an unanswered deferred write waits for it, as the program would have waited at the write itself.

**Cost.** An interrupted `LOCK` loses its place in the queue, and works out its arguments again, as on a local file.
