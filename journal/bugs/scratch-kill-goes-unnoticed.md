# A kill of private scratch nodes went unnoticed

**Found by** the tester of signposts, with a loop that kills every global, beside a local file.

**Cause.** The loop met `^%LarchKilled` and killed that too. The next kill of `^TMP` counted from nothing to the value that the owner had last seen. So the owner kept its nodes, and lost those that it added later when it halted.

**Fix.** `$ORDER` over names skips that global, and a notice rises by a random amount.

**Two more**, both of which 0.7.0 got right:

- A kill above 3,000 nodes such as `^TMP("D",date)` took 13 s, as it asked of each date whether it was a live job. It now asks about a list at once, and splits one that has a live job.
- A root within 15 bytes of the longest key had no room for its marker, and any use raised `LIMIT`. Such a root is now in Larch.

**Tests.** In `test_gtm_scratch.py`, from `test_kills_leave_nothing_behind_however_the_owner_ends` on.

**Since then** [the owner looks at its own roots](../scratch-globals.md#any-clients-changes), and the notices and the killer's search are gone.
