# In an outage, `$ZTIMEOUT` didn't end a walk

**Found by** the tester of the fixes for M, who also saw it miss a read behind a deferred write.

**Cause.** Only GT.M's own reads could be cancelled.

**Fix.** A walk's pages are awaited as reads are.

**Test.** `test_ztimeout_ends_a_read_once_the_agent_has_been_away_for_a_lease`.

**The read behind a deferred write can't be mended.** Nothing may leave the process before that write is on two disks, so no trap could write, signal or halt any sooner. Without deferral the `SET` itself waits just as long.
I tried it all the same, by leaving out the barrier. GT.M flushes its output as it raises a server's error, which is a barrier too. `mupip stop` ends such a process within 5 s.
