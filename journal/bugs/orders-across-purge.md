# Many reads across a purge held up other reads

**Found by** the tester of [K19's fix](k19-large-transaction-stops-writes.md), which caused it.

**How it showed.** Over 100 sessions poll a queue's head while a transaction kills its first 250,000 entries. A get of another global waits 2.5 s. In 0.8.0 the writes waited that long instead.

**Cause.** Until the steps have deleted them, each such read passes every kill, on one of a few reading threads.

**Fix.** A read stops after 256 kills. The leader then runs such reads one at a time, each on a thread of its own, and lets them all go once one no longer meets the kills. A steward leaves them to the leader. A fill that meets as many is left out.

**Not chosen.** A `retry` for the client would have each session poll, and could run out its time.

**Tests.** `LargeCommit.ReadsAcrossAPurgeTakeTurnsAndHoldUpNoOther`. `Purge.AReadPassesVeryManyOfItsKillsOnlyIfItMay` replaces the expected failure, which wanted no read ever to pass them.

**Cost.** Reads across a purge wait for each other, at worst until it ends, and aren't cached meanwhile.
