# YottaDB's second signal for job interrupts failed a bare `TSTART`

**Found by** a tester who read YottaDB's source.

**How it showed.** With `ydb_treat_sigusr2_like_sigusr1`, SIGUSR2 in a wait for a lock made `TRESTNOT` of a conflict. SIGUSR1 didn't.

**Cause.** The library knew a job interrupt by its signal's number.

**Fix.** It knows one by the engine's handler. One that had to make way is sent again as the signal that it was.

**Tests.** `test_either_signal_of_a_job_interrupt_spares_a_bare_tstart`, on YottaDB.
