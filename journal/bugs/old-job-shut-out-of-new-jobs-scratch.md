# A job of 0.8.0 couldn't change a new job's scratch nodes, even after its `JOB`

**Found by** the tester of rights and upgrades, in the change that removed private nodes.

**How it showed.** A set, a kill and a `MERGE` each raised `INVALID`.

**Cause.** That release takes a live job's nodes for private unless it holds `%LarchShares`, which new jobs never took.

**Fix.** `JOB` takes that lock again. Taking it at the start would double every process's locks, for programs that 0.8.0 refused anyway.

**Tests.** `test_after_a_job_command_old_jobs_are_told_that_its_nodes_are_in_larch`.

**Cost.** A trip at a process's first `JOB`, as before.
