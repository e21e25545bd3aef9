# After a network error, an unguarded process could read a namesake's nodes as its own

**Found by** the developers of the port, as a gap in [its ids](port-same-job.md).

**How it showed.** A process set `^XUTL($JOB)`, and its agent restarted. Another machine's process with that id set the node and halted. The first went on, and read the other's value.

**Cause.** The id is held by the session, and a process with no locks could go on in a new one.

**Fix.** A process has used its id once the digits have been in a reference or a value of its reads or updates. From then on it is treated like a holder of locks: it has a note for the agent's next start,
and is refused for good if a connection ends without a goodbye. To its namesake it is then like a process that has died.

**Options that lost.**

- The agent could hold the id for a process that it sees in `/proc`. That fails in containers, and when the agent is down for longer than a lease.
- To refuse every process that comes back would halt all of a machine's unguarded programs at each restart of its agent.
- To record each id's last holder needs new state in the cluster, or a global that programs would meet in `$ORDER`.

**Test.** `test_nobody_takes_a_processs_job_unnoticed_while_it_is_away`, and `GnpData.ARequestUsesAnIdIfItsDigitsAreInTheReferenceOrTheValue`.

**What remains.** A number that is worked out from the id, which [no server can recognise](../no-gnp-port.md). It has an expected failure.

**Cost.** Such a process must halt after a network error even if nobody took its id, and so must one whose data only happens to have those digits. If it is killed while out of the agent's sight, the next with its host name and id is refused until it halts.
Until a process has used its id, the agent formats each of its references.
