# Others read the old value seconds after a time that the writer read later

**Found by** the check of the promises, and listed as a known issue.

**How it showed.** With its agent paused for 3 s, a process ran `set ^A=1,t=$zut`. Another read the old `^A` 3 s after `t`.

**Cause.** A reading of the clock ended no run. It only [made the run due early](../clock-after-a-write.md).

**Fix.** Once a run has written, locked or unlocked, `rewind::shut_out_input` makes each look outside a barrier. That covers every reading of the time of day, `ZSHOW "I"` included, setting or reading `$ZTIMEOUT`, and [routines](routine-read-passes-write.md). `ClockDeadline` is gone.
An open transaction's own writes apply only at its commit, as on a file, so it may read the clock. The leader still checks that its locks were free from then on. If earlier calls of the run have yet to apply, the run is cut before the `TSTART`, and the transaction is a run of its own.

**Tests.** `test_gtm_clock.py`. Its test that a reading after a write ends no run asserted the bug, and has gone. The ledger's `stamp` now mostly uses a transaction, which is the only place left where a run reads the clock under an assumed lock.

**Cost.** A round trip for each reading that follows a write or a lock call, and a lock is then really held for that long. A loop of transactions that each read the clock does some of its work twice.
