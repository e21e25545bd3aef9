# A term that held time back counted as a short one

**Found by** the fault rig, seed 854377, on a build that moved networking between threads all the time.

**How it showed.** A client was frozen for 17 s, across five elections, and kept its locks. Lock timeouts of 40 ms fired 2.05 s into a term.

**A wrong guess.** The network threads were the suspects, since they were new. They had no part in it.

**Cause.** After [a run of short terms](short-terms-expire-distant-sessions.md), a leader holds cluster time back for 2 s. But a term's length was judged by its cluster time. So a held term of 3.7 s counted as 1.7 s, and as short, and the next leaders held time back too.

**Fix.** A leader whose cluster time has fallen behind logs a `LongTerm` note once it has really lasted 2 s. Stamps of wall time would have needed no new note, but no lease may depend on a wall clock.

**What stands.** While terms really are short, a dead holder keeps its locks. The promise now says so. The rig's checker still allows only 2 s for it.

**Test.** `Leases.ATermThatHeldTimeBackEndsARunOfShortOnes`. The rig's odd-numbered servers now always move their networking to and fro (`LARCH_NETWORK_DRILL`).
