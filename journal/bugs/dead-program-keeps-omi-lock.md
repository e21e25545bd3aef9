# Two more dead OMI programs keep their locks behind a child

**Found by** the tester of the fixes to OMI and asyncio.

**How it showed.** Each locked with its process id as client id, forked an idle child, and was killed. One had changed its user after connecting, and the other had its own process ids. Their locks were still held after 30 s.

**Cause.** [The first fix](dead-omi-program-keeps-lock.md) knows a named process only by its outer id, and among those of the socket's user.

**Fix.** None has been tried: it is open. The agent could remember the outer id of a process that goes by the name.

**Tests.** `test_a_dead_program_that_dropped_root_loses_its_locks_too` is an expected failure.
