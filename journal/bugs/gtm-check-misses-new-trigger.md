# `gtm-check` missed a trigger that had only just been added

**Found by** a tester of the operator's tools.

**How it showed.** A running program added a trigger, and a check right after it exited 0.

**Cause.** It reads the file, and the engine keeps changed blocks in shared memory for about a second.

**Fix.** If a file is in use, it waits three seconds first. Nothing in the file shows that a flush is due, and a site may have a longer flush time, so it also says what it may have missed, and how to be sure. `gtm-follow` looks again once the site has stopped.

**Tests.** `test_the_check_says_what_it_may_miss_in_a_database_that_is_in_use`. The wait has no test, since that would depend on the engine's timer.
