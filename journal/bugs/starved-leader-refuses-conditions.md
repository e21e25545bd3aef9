# A starved leader refuses sound conditions as `limit`

**Found by** the reader of the manuals, as a contradiction, and reproduced by the fixer of the documents.

**How it showed.** With the leader's scouts short of a core, a transaction with 4,000 conditions on nodes in memory failed as `limit`, three times in three. The specification lets overload delay a call, or refuse it with an error that may be retried, and `limit` is neither.

**Cause.** The leader refuses conditions that take 200 ms twice running, as they would hold up every session. It timed them by the clock, so it blamed them for its own waits. Scouts are niced, so they starve first.

**Fix.** The verdict goes by the thread's own effort: its processor time, and the sectors that it read, at 100 MB/s. The clock still paces such requests, which only delays them.

**Test.** `test_conditions_hold_however_long_the_leader_waits_for_a_core` failed without the fix.

**Cost.** Two system calls for each scouted request. On a disk slower than 100 MB/s, conditions that outgrow the cache can hold others up for longer before they are refused.

**What I weighed.** Answering `unavailable` would be retryable, but conditions that really are too large would then be retried for ever. The simulator's stalled scouts stand for costly conditions, so it can't show this bug.
