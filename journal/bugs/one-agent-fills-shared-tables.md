# One limited agent could stop every lock and every sign-on

**Found by** a tester of rights, and the list of known bugs.

**How it showed.** An agent that might write only `^TMP` filled the lock table, and one that might only read leaked 250,000 sessions. No other machine could then lock a chart or sign on.

**Cause.** These tables had a limit for one session and one for the cluster, and none for a certificate.

**Fix.** A reserve beyond each limit: see [the decision](../shares-of-tables.md).

**Tests.** `SharedTable.*`, for sessions, locks by count, bytes and ancestors, long waits and views. `test_an_agent_that_fills_the_lock_table_stops_only_itself`.

**What a new tester broke.** All sessions from before the upgrade counted as one certificate. Each is now charged to the one that next renews it. `AnOlderSessionIsChargedToTheCertificateThatRenewsIt`.

**Cost.** Format 9. A full table can take a third more memory. Each change of a lock makes a few more lookups in hash tables.

**What remains.** Machines that share one certificate share one share. The room for large transactions on their way in, running merges and the leader's ranges have no shares yet.
