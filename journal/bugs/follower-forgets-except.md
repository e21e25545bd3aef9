# `gtm-follow` went on with a shorter `--except`

**Found by** the tester of the manual's cautions.

**How it showed.** `--to-end` exited 0, and a global lacked what was set while it was left out.

**Cause.** The position didn't record the list.

**Fix.** It does, and a run that lacks one of its names is refused. A longer list is recorded in its turn.

**Tests.** `test_a_global_that_was_left_out_once_stays_so`.

**Cost.** None.
