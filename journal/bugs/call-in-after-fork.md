# A C program that forked before it started GT.M had no Larch

**Found by** the tester of GT.M and OMI. Its first reference raised `NETDBOPNERR`.

**Cause.** Every child counted as sharing its parent's session, even if there was none yet.

**Fix.** Only the child of a process with a session does.

**Test.** `test_a_program_that_forks_before_it_calls_in_is_served`.
