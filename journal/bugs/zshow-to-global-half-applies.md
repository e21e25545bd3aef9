# `ZSHOW` into a global applies in part

**Found by** the tester of [one command as one call](../one-command-one-call.md).

**How it showed.** A process was killed in `ZSHOW "V":^ERR(1)` of 20,000 variables. About 3,000 nodes stayed. A database file does the same.

**Cause.** The engine kills the node and sets each line, and only a `MERGE`'s sets are gathered.

**Open.** No fix has been tried. The command could be wrapped as `MERGE` is. Until then, `ZSHOW` into a variable and `MERGE` that.

**Tests.** `test_a_zshow_that_ends_midway_leaves_nothing` is an expected failure.
