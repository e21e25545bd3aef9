# An OMI program that the agent can't see keeps its locks for 18 s

**Found by** the fixer of [such programs' short leases](cut-expires-unseen-omi-program.md), as that fix's cost.

**How it showed.** Its lock ends 18 s after its last request, though a lease is 10 s. In 0.8.0 it was 12 s.

**Cause.** The agent can't tell whether it is stopped or idle, so renews it for the 8 s until its next request is due. The lease runs from then.

**Fix.** None: it is open. Only the cluster can expire a session.

**Tests.** `test_a_program_out_of_sight_loses_its_locks_after_one_lease_of_silence` is an expected failure.

**Since 0.10.0** the agent watches no process, and [a session lasts as long as its connection](../omi-connections.md).
