# Each `$INCREMENT` of a job's own scratch took a commit

**Found by** the tester of the clients and connectors. The end of private nodes had caused it.

**How it showed.** A tally over 500 nodes of `^TMP($JOB)` took 5 s, against 0.01 s on 0.8.0.

**Cause.** Only 256 counters can be learnt to be unshared.

**Fix.** One below the process's own `$JOB` counts as unshared until it costs a try.

**Tests.** `test_a_tally_below_its_own_job_ends_no_run`.

**Cost.** None.
