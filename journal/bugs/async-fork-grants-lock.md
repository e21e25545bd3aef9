# A forked child's inherited session granted locks

**Found by** the tester of the clients and connectors.

**How it showed.** `try_execute` on an inherited `AsyncSession` granted a lock that the parent had freed, and accepted a write that was never sent.

**Cause.** Only the blocking client, and the loop, checked for a fork.

**Fix.** The handle that both clients use checks at every call. Only the closing of a walk's view is let through, since a destructor does that. It is never sent.

**Test.** `fork_with_loop`, in `tests/process/clients/fork_check.cpp`.

**Cost.** None.
