# A clerk at a prompt holds up writers

**Found by** the second tester of the fixes to M.

**How it showed.** A restarted transaction polled the keyboard with `READ *KEY:1`, and another process's `SET` waited 10 s. On a file it doesn't wait.

**Cause.** By reading, a turn lasts 1.5 s into a `READ`, but each `READ` begins that anew.

**Fix.** None yet. [The long turn](long-transaction-never-commits.md) that brought it stays, since a transaction that silently never commits is worse than a wait of at most a minute.

**Tests.** `test_a_long_turn_holds_up_others_only_briefly`, an expected failure.

**Cost.** None.
