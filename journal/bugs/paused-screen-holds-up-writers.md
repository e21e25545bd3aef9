# A paused screen holds up writers

**Found by** the second tester of the fixes to M.

**How it showed.** After Ctrl-S in a restarted transaction, another process's `SET` waited 12 s. On a file it doesn't wait.

**Cause.** By reading, the turn is renewed while output is blocked, and its length counts the last try's time at a prompt.

**Fix.** None yet. [The long turn](long-transaction-never-commits.md) that brought it stays, since a transaction that silently never commits is worse than a wait of at most a minute.

**Tests.** None yet.

**Cost.** None.

**Leads,** from reading. `has_trapped_` lasts a whole try, so code after a handled error may read several globals at different instants. A slow transaction that first reads a line of a file may still never commit beside a steady writer.
