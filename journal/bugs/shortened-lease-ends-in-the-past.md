# A silent session outlived its deadline by one entry

**Found by** the simulator, while it looked for other planted bugs. The fix that shortens a silent session's lease had caused it, and it was never released.

**How it showed.** The machine's check that no live session is past its deadline failed.

**Cause.** Taking back a new leader's lengthening could move the deadline into the past, and sessions expire only as an entry begins.

**Fix.** The deadline stays after the present, as it does when a lease is cut.

**Test.** That check, in the searches for `count_old_process` and `receipt_before_sync`.
