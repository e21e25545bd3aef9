# A returning server deposed a forced leader

**Found by** the tester of the operator's tools.

**How it showed.** The server that had been down came back with a higher term and won. Every working server exited 65.

**Cause, fix and cost** are those of [the reused term](forced-same-term-diverges.md): the forced term was below the lost ones.

**Test.** `Forcing.AServerThatReturnsWithLostWritesStopsWhateverItsTerm`.
