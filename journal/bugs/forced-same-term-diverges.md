# A forced election reused a lost term

**Found by** the tester of the operator's tools.

**How it showed.** After `force-verified`, a server came back with the lost writes and counted as sound. Once it led, a write made after the forcing was gone.

**Cause.** Forcing only marked disks as verified. The election took the stale server's next term, which the lost history had used too, so two different entries shared an index and a term.

**Fix.** Forcing no longer verifies anybody. It lets a server win one election with the votes of all the members that answered the tool, in a term beyond reach (`admin/last_resort.cpp`).
Like a unanimous election, it [bars every earlier process](repointed-name-two-leaders.md).

A fixed leap is too little: two forcings from the same stale disk would meet in one term. So the term also came from the clock, at first in seconds, which were [too coarse](third-forcing-reuses-term.md).

**Tests.** `Forcing.*`, `LastResort.*`, `test_a_server_that_returns_with_the_lost_writes_lists_them_and_joins`.

**Cost.** Terms are long afterwards. If a server that answered dies before the election, the tool must be run again. The `force_verified` call has two arguments.
