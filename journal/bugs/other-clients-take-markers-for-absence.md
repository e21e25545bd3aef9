# Other clients took an old job's private nodes for absent

**Found by** the fixer of M's scratch globals, as what that fix left.

**How it showed.** Python read `None` for a node that a job of 0.8.0 had in its memory. And M missed a marker that a `MERGE` had copied deeper, or behind a date.

**Cause.** Only M looked for markers, and only where 0.8.0 had put them.

**Fix.** `tree/markers` takes any number of eight digits for a possible root. If another client finds nothing below one in `^TMP` or `^UTILITY`, `MarkerSearch` reads its marker, and fails as `invalid` if there is one. If not, it makes the read again, since the job may just have halted and stored its nodes.

**Tests.** `test_what_an_old_marker_stands_for_is_an_error_in_other_clients_too`, and `test_a_copy_of_an_old_marker_is_an_error_too`, which was an expected failure.

**Cost.** Two more reads for an absent node below such a number, which the cache usually answers. M makes one more for each further such number in a key.

**Weighed.** The agent can't do this, since old M jobs read through it, and need the bare answers.

**What failed.** At first other clients looked in every global. A tester showed that pipelined reads of ids with eight digits then took a trip each, and that a key of 31 subscripts failed: see `test_no_marker_is_sought_below_the_deepest_subscript`.

**Left.** They miss markers in globals that a site added with `--local`. Outside M, conditions, increments, kills and merges don't look for a marker, and nor does a commit for one that came after its read. Walks from above, extracts and the feed show the marker itself. `test_no_call_of_another_client_takes_an_old_jobs_node_for_absent` is an expected failure.
