# A timed LOCK was granted seconds after its timeout, and then failed

**Found by** the tester of M at terminals.

**How it showed.** A clerk's agent was killed in a `LOCK` of 1 s. The cluster granted it at 3.5 s, and others were refused until the session expired.

**Cause.** The library sent no timeout, and relied on a cancel that couldn't get through.

**Fix.** `LockWait` has a deadline, and `Process::lock` sends the time that is left. Every wait of the library goes through that.

**Tests.** `test_a_locks_timeout_runs_while_its_agent_is_away`.

**Cost.** The cluster keeps a timer for each timed M wait, as it does for other clients.
