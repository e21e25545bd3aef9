# A timed `LOCK` in a transaction was repeated for as long as the name was held

**Found by** the tester of stress.

**How it showed.** With a timeout of 1.5 s, and a counter that others used, it had not ended after 60 s. A file took 6 s.

**Cause.** A wait for a lock ends a turn, so each try waited out its timeout and then lost.

**Fix.** From the fourth try on, a `LOCK` that timed out in the last one asks without waiting, and so keeps its turn. Only conflicts count as tries here, since a program may use `TRESTART` in order to wait again.

**Tests.** `test_a_slow_transaction_commits_beside_a_steady_writer`.

**Cost.** None.
