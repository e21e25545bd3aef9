# Two more dead OMI programs keep their locks behind a child

**Found by** the tester of the fixes to OMI and asyncio.

**How it showed.** Each locked with its process id as client id, forked an idle child, and was killed. One had changed its user after connecting, and the other had its own process ids. Their locks were still held after 30 s.

**Cause.** [The first fix](dead-omi-program-keeps-lock.md) knows a named process only by its outer id, and among those of the socket's user.

**What failed.** The agent remembered the outer id of the reader that goes by the name, and let a program of root name any user's process. That freed both. But a tester showed that a live, idle program then lost its lock when a busy stranger exited, whose id was its client id by chance. That is worse, so it was undone, and this is open. A right fix must see that the named process has the socket, which Linux hides from the packaged agent.

A program that names no process can't be mended. One that locks, forks and exits in order to live on in its child looks just like one that dies beside an idle child, and the first must keep its lock.

**Tests.** `test_a_dead_program_that_is_not_known_by_its_id_loses_its_locks_too` is an expected failure.
