# A pause that stops every clock gives stale reads

**Open.** **Found by** the developers, with [mocked clocks](../unheard-warnings-and-pauses.md#the-pause).

**How it shows.** A hypervisor pauses a machine, and none of its clocks counts the time. For up to half a second after it wakes, it answers reads with values that others have replaced.
That breaks the promise that every read sees an acknowledged write. A program on it also believes in a lost lock for up to 10 s, though its writes are refused.

**Cause.** Caches and the leader answer reads under leases, which their own clocks measure.

**Test.** `test_a_machine_that_wakes_reads_what_was_written_meanwhile`, an expected failure.

**The lock can't be fixed.** A pause may fall just after any check, and the lease must expire meanwhile. What can be had is there: `test_writes_stay_fenced_though_no_clock_shows_the_pause`, and fencing numbers for outside systems.

**The reads can, at a high price.** The woken machine has the same memory and clocks as one that never paused, so only a message can tell it. That leaves three ways, none of which was built.

| Option | Price |
|---|---|
| Confirm each read, or each batch of reads, with the leader, and the leader with a quorum | Every read pays one or two round trips, where about 96% now pay none. The leader would carry them all. |
| A write waits for every cache's answer, however long | One dead application machine stops writes for good. |
| Check a clock that the host keeps, such as `/dev/ptp0`, at each read | A system call for each read, and only some hypervisors have one. |

The first is the only whole fix. [The fix for distant servers](k35-distant-servers-serve-no-reads.md) doesn't give it, since that still goes by the leader's clock.

**Checked by** the fixer of consensus, by reasoning alone. The argument holds for the lock, and for any read that sends no message. It doesn't show that reads can't be fixed: they stay open for the price, which is every cache.
