# With `--reopen`, a killed job seemed alive for 15 minutes

**Found by** a tester, from the known issues.

**How it showed.** `ISPROCALIVE` gave 1 on the job's own machine, 40 s after the kill.

**Cause.** The cluster can't tell a death from a cut, and the agent didn't say.

**Fix.** The process keeps [a will](../wills.md) with its credentials. The agent sends those in a ping once it is unlocked, and from format 9 the session then ends with its lease. **Still open** if the machine dies too, which looks like a cut.

**Test.** `test_a_killed_job_of_reopen_is_soon_known_to_be_dead`, in `tests/process/gateways/test_gtm_jobs.py`, and `TheyEndWithItsProcessButOnlyAtTheWordOfOneWhoHasItsSecret`, in `tests/unit/state/reprieve_test.cpp`.
