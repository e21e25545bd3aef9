# The observer failed now and then on an error that the manual promises

**Found by** CI, which refused a landing for it. It showed again in one of three runs.

**How it showed.** `test_deferring_programs_never_tell_of_a_write_that_is_not_stored` with seed 2 gave `BROKEN fitting-answers` for `%LARCH-E-CANCELLED`.

**Cause.** That seed's last fault freezes an agent for 12 s. Since [K17's fix](k17-lock-waits-ignore-time-and-interrupts.md), a timed `LOCK` gives up once its lease is in doubt, as the manual says.
Before, it waited and got `EXPIRED`, which was the only error that the observer knew. Most runs passed because the freeze caught each program behind a deferred write, which is awaited to its end.

**Fix.** The system was right and the check was out of date. The seed, faults, timing and workload are the same. The observer accepts that one message only at the end of an unbroken outage of over 7 s,
of that program, its agent or a quorum. After any outage that is promised to be only a delay, it is still `BROKEN`.

**Test.** `test_only_one_unbroken_outage_excuses_a_lock_that_gives_up`.

**Checked by** the tester of the fixes to M, who agreed that the old check was wrong. The first replacement added up any faults in the last 12 s, so one crashed server was an excuse. The rule above is that tester's. The tester of the second fixes had it leave out the gaps between faults, and two faults on one server.

**What was missed.** The fix for K17 taught the main rig's checker the new error, and nobody looked for the other checks that run timed M locks.

**Cost.** None.
