# A transaction changed a local file on the strength of reads that no longer held

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** A clerk read that a batch was open, and its commit then waited for a frozen file. The batch was closed and counted, and the order was added afterwards.

**Cause.** Larch checked the reads before the engine's own commit began. And an unlock was put off only after an update of Larch's nodes.

**Fix.** `TCOMMIT` raises `INVALID`, and applies nothing, if the transaction has both read Larch and changed a file. One that only reads both still commits, since the file's reads hold until after Larch's check. An unlock after a change of a file now waits for the engine's commit.

**Tests.** `test_a_transaction_over_both_a_local_file_and_larch_may_only_read`, which replaces a test that allowed the mixture, and `test_an_unlock_after_a_change_of_a_local_file_waits_for_the_commit`.

**Cost.** Such a program must read before its `TSTART`, under a lock. Checking inside the file's critical section would have spared it, but would stop every user of that file during a failover.
