# A retried transaction starves if it reads what its session has just written beside it

**Found by** the tester of [an earlier fix](write-beside-block-ends-claim.md). 0.8.0 has it too.

**How it shows.** A C or C++ function sets a node on its plain session, and then reads it in its block. The first try commits. But after one conflict it loses all 100 tries, with no other writer. Nothing is lost.

**Cause, by reading.** A claim brings the answers to the last try's reads. Those are older than the session's own write, which doesn't drop them.

**Fix,** in 0.10.0. A block forgets its claim's answers once its session has made any write since the retry. It counts writes as they are made, so one that is still unanswered counts too. That try then pays for its reads.

**Test.** `a_later_try_sees_what_its_session_has_written_beside_it`, in `c_api_check.c`. It replaces the simulator's expected failure, whose stand-in for a block had no session to ask.
