# A region added during a move seemed to need a new load

**Found by** the tester of the fixes to moving in.

**How it showed.** The refusal offered `--trust-load` only for a later load.

**Cause.** A new region looks like one that was made anew, and the message didn't say so.

**Fix.** It and the manual now do.

**Tests.** `test_a_region_that_was_made_anew_after_the_backup_is_refused`.

**Cost.** None.
