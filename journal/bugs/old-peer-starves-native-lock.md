# A transaction that locks with a timeout starved beside an agent or leader of 0.8.0

**Found by** the tester of the record, who counted up to 28 tries during an upgrade. [The check before a wait](lock-timeout-repeats-100-times.md) had caused it.

**How it showed.** A Python function read a busy node, and then took a free lock with a timeout. With servers of 0.8.0, it lost all 100 tries. With new ones it took two.

**Cause.** From its second try it checked its reads before each such lock. 0.8.0 takes any check for the try's end, and so ended its claim. [M had the same fault](old-peer-starves-m-transaction.md).

**Fix.** It checks only if the last try waited out a timeout, and then not before a lock that its claim has kept free. At first we had only the second rule, and the fix's tester starved a transaction that locked a new name in each try. Then we checked after any earlier timeout, and the next tester starved that too.

**Tests.** `test_so_does_a_lock_with_a_timeout`, with 0.8.0's servers and with its agent.

**Cost.** A try that is the first to wait out a timeout may lose for it. Other tries save a round trip.

**Guessed wrongly.** The tester suspected `hold`. We didn't run that load again, so it may have had a second cause.
