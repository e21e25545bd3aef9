# A terminal's flush timer uncovers a conflict

**How it showed.** With runs on, four processes on terminals made contended transactions for 12 s, with no fault and no signal from outside. Five got `TRESTNOT`, beside 2,592 commits.

**Cause.** GT.M starts a timer at a write to a terminal, to flush it 300 ms later. An awaited transaction gave up its checkpoint for any signal, and so for that alarm. The earlier tests all wrote to pipes.

**Fix.** In an awaited transaction with no list of variables, an alarm waits as held output does, within the same limits. A `LOCK`'s timeout needs no alarm while there is a checkpoint.

**Left.** All the engine's timers share one alarm. So it is still served at once if `$ZMAXTPTIME` is set, or the process has ever set `$ZTIMEOUT`.
In the same load, each process also loses one checkpoint at a `stat64` of the engine's, near its start. That still gave up to one `TRESTNOT` a process.

**Rejected.** To put off every alarm for a few seconds would make those two late, and still fail in a long wait for a lock.

**Tests.** `test_a_terminals_flush_timer_uncovers_no_conflict` and `test_a_programs_own_timer_ends_an_awaited_transaction`.
