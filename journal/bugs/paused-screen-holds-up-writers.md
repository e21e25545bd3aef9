# A paused screen kept a transaction's turn

**Found by** the tester of the long turns of slow M transactions, which had caused it.

**How it showed.** After Ctrl-S, another's `SET` waited 11.7 s.

**Cause.** The client's thread renewed the turn while the program was blocked in a write.

**Fix.** During each write or send, the turn is kept for at most 1.5 s.

**Tests.** `test_no_writer_waits_for_a_try_that_waits_for_the_outside`, with a full pipe.

**Cost.** None.
