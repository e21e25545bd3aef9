# A bare `TSTART` that printed raised `TRESTNOT` at an ordinary conflict

**Found by** the tester of [the rule of output](../writes-follow-output.md), which caused it.

**How it showed.** Clerks took the next bed from a counter, and printed it. 9 of 126 printed their line and then failed.

**Cause.** The turn in which its output left covered what the first try had touched, and the second read another bed.

**Fix.** The turn is taken at `TCOMMIT`, for what this very try has read and written.

**Tests.** `test_nor_does_it_show_a_conflict_on_a_node_that_its_last_try_never_read`.
