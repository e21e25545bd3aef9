# A killed job had recorded orders that never left

**Found by** the developers of runs, and shown by a tester.

**How it showed.** A job wrote each of 20 orders to a pipe, and set `^XTMP("sent",$JOB,n)`. It was killed in the commit. The reader had one order, and all 20 were noted.

**Cause.** Any node with `$JOB` as a subscript was taken for scratch, and could pass held output.

**Fix.** By [one rule](../writes-follow-output.md). Only those of `^TMP` and `^UTILITY` are, for sets, sums and merges alike.

**Tests.** The `$job` cases of `test_a_process_that_dies_in_a_commit_has_recorded_nothing_that_it_never_sent`. The simulator catches `any_global_is_scratch`.

**Cost.** A report to a pipe or a socket that sets such a node of another global after each line takes a trip for each. The hospital's sign-on does so once, and so waits three times, not two. Its other actions wait as before.
