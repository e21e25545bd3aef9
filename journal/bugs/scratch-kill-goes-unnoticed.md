# A kill of private scratch nodes went unnoticed

**Found by** the tester of signposts, with a loop that kills every global, beside a local file.

**Cause.** The loop met `^%LarchKilled` and killed that too. The next kill of `^TMP` counted from nothing to the value that the owner had last seen. So the owner kept its nodes, and lost those that it added later when it halted.

**Fix.** `$ORDER` over names skips that global, and a notice rises by a random amount.

**Two more**, both of which 0.7.0 got right:

- A kill above 3,000 nodes such as `^TMP("D",date)` took 13 s, as it asked of each date whether it was a live job. It now asks about a list at once, and splits one that has a live job.
- A root within 15 bytes of the longest key had no room for its marker, and any use raised `LIMIT`. Such a root is now in Larch.

**Tests.** In `test_gtm_scratch.py`, from `test_a_kill_reaches_the_owner_though_the_last_ones_notice_was_removed` on.

**Left.** An owner that is killed after a notice leaves that one node in `^%LarchKilled`. A kill from above reads the subtree's keys first, at about a microsecond each.
`$QUERY` could raise an error in place of giving a marker. But a walk of a job's own root usually ends by stepping into the next job's, and only compares the name.
