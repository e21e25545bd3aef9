# An agent's restart timed out a `LOCK` of a free name

**Found by** the tester of the second fixes to M. With the agent dead for 2 s, `LOCK +^FREE:1` gave `$TEST=0`. So did `ZALLOCATE` and `share`.

**Cause.** When the time was up the library cancelled its call. One that had never been sent ended inside the client, and that was taken for the cluster's refusal. The test of short outages used only `:0`, which is never cancelled.

**Fix.** After a cancel at the timeout, the library asks once more, with a timeout of zero.

**Test.** `test_an_agents_restart_only_delays_a_timed_lock`.

**Cost.** A `LOCK` that waits until its timeout takes one more round trip.
