# A lock's timeout that the function handled was waited out at every try

**Found by** the tester of the later fixes.

**How it showed.** A function read a busy node, and returned "busy" when its lock timed out. Every commit met a conflict.

**Cause.** [The check before the wait](lock-timeout-repeats-100-times.md) counted only for a function that raised. A commit judged the reads again.

**Fix.** A try with no writes or conditions takes effect at that check, unless it has since read, held or been granted anything, or had a walk open.

**Still open.** Any other try is judged at its commit, and so may wait 100 times. Ending the fourth with the timeout would raise it in a program that had handled it. A fix needs a claim that lasts through the wait.

**Tests.** `test_a_try_that_only_read_before_its_timeout_commits_as_of_then`. `test_a_try_that_writes_after_its_timeout_waits_at_most_four_times` is expected to fail.

**Cost.** What such a try returns was true before its wait, and may be that much older.
