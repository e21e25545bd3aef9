# A new M program's transaction starves beside an agent or leader of 0.8.0

**Found by** the tester of the last fixes to M. [Checking each read](rollback-acts-on-torn-reads.md) had caused it.

**How it showed.** An awaited transaction of 3,000 reads never committed in 15 s beside one writer. The old library made 108 commits. No data was lost or wrong.

**Cause.** 0.8.0 doesn't know that a check keeps the turn, so each check ends it.

**Fix.** Before a third try, the library asks a question that 0.8.0 doesn't understand. If so, the transaction's checks go by a second session, which has no turn to lose.

**Tests.** `test_a_check_of_its_reads_leaves_a_try_its_turn`, with 0.8.0's servers and with its agent.

**Cost.** One trip before the third and later tries. Beside 0.8.0, a second session until that transaction ends.
