# `$ZSEARCH` didn't find `/proc/JOB`

**Found by** a tester of M's surroundings.

**How it showed.** A cleaner killed `^TMP(job)` of a live job, since `$ZSEARCH` of its folder gave nothing.

**Cause.** The preloaded library translates the path for a list of the C library's functions. `glob` was not among them, and its inner calls pass none that are.

**Fix.** The list now has each function with a path that the engine imports to use a file, and their like. What `glob` and `realpath` find names the job again. M also finds the folder of another machine's job, as it did its `comm`.

**Tests.** `test_zsearch_and_zparse_find_a_live_job_by_its_number` and `test_so_does_any_other_use_of_a_path_on_its_machine`.
