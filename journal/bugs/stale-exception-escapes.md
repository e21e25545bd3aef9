# `transact` raised an exception that came from a state that never was

**Found by** the tester of the clients.

**How it showed.** A function read the next free bed, a rival took it, and the function's `LockTimeout` came out. So did an alarm from two torn reads, when the agent paused.

**Cause.** Python checked the reads after no `larch.Error` but `Invalid`, and never in the last try. Python and C++ took an unanswered check for one that had passed.

**Fix.** One step, `give_up`, checks and rolls back for all three languages. The exception comes out only if that succeeds. Only the session's own outages skip it, since they are true whatever was read. A commit that fails for one of its own writes is checked too. No failed lock aborts the check.

**Tests.** The first three of `test_transaction_endings.py`, `BlockingClient.AnExceptionWhoseReadsCannotBeCheckedDoesNotComeOut` and `BlockEndings.AWriteThatFailedOnStaleReadsIsAConflict`.

**Cost.** Up to a trip for each try that fails in those ways.
