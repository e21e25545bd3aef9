# `TROLLBACK` in an error trap raised an error of its own

**Found by** the tester who checked the record of clients' calls.

**How it showed.** `TPRESTNESTERR` skipped the rest of the trap, and the program fell to the prompt.

**Cause.** If a turn had brought an uncommitted value that no longer held, the library turned the rollback into a restart. The engine forbids that in a trap.

**Fix.** [Reads are checked as they are made](rollback-acts-on-torn-reads.md), so a rollback never restarts. Nor does a read in a trap: the probe now finds the variable by which the engine knows that it is in one. `$ECODE` won't do, since it outlasts a `$ZTRAP` or a `ZGOTO`.

**Tests.** `test_a_trap_reads_and_rolls_back_though_its_try_is_lost`.

**Cost.** None of its own.
