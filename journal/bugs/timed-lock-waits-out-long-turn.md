# A timed LOCK waits out a slow transaction's turn

**Found by** the second tester of the fixes to M.

**How it showed.** `LOCK +^PAT(7):0` took 7 s behind a restarted transaction of 7 s. The manual allows 1.5 s beyond the timeout.

**Cause.** By reading, `Claims::holds_back` keeps the call for the whole of a renewed turn.

**Fix.** None yet. [The long turn](long-transaction-never-commits.md) that brought it stays, since a transaction that silently never commits is worse than a wait of at most a minute.

**Tests.** `test_a_long_turn_holds_up_others_only_briefly`, an expected failure.

**Cost.** None.
