# The observer failed now and then on an error that the manual promises

**Found by** CI, which refused a landing for it. It showed again in one of three runs.

**How it showed.** `test_deferring_programs_never_tell_of_a_write_that_is_not_stored` with seed 2 gave `BROKEN fitting-answers` for `%LARCH-E-CANCELLED`.

**Cause.** That seed's last fault freezes an agent for 12 s. Since [K17's fix](bug-k17-lock-waits-ignore-time-and-interrupts.md), a timed `LOCK` gives up once its lease is in doubt, as the manual says.
Before, it waited and got `EXPIRED`, which was the only error that the observer knew. Most runs passed because the freeze caught each program behind a deferred write, which is awaited to its end.

**Fix.** The system was right and the check was out of date. The seed, faults, timing and workload are the same. The observer accepts that one message only if faults on that program, its agent or the servers
covered over 7 of the 12 s before it. After any outage that is promised to be only a delay, it is still `BROKEN`.

**Test.** `test_only_its_own_recent_faults_excuse_a_lock_that_gives_up`.

**What was missed.** The fix for K17 taught the main rig's checker the new error, and nobody looked for the other checks that run timed M locks.

**Cost.** None.
