# A large transaction made others conflict over nodes that it never wrote

**Found by** the tester of the replicated core.

**How it showed.** While one transaction set a field of 5,000 charts, 15 of 20 that read another field failed as `conflict`.

**Cause.** A commit in parts names its writes by a cover of 1,024 spans, and the leader took all of that for written. A merge likewise counted as writing its whole destination.

**Fix.** The state machine reports the keys of the parts, and of a small merge (see [conflict-with-own-repeat](conflict-with-own-repeat.md)). A large merge's destination, and the cover of parts that were staged before a restart, are doubts, which the reader's proof settles by value.

Readers' own gaps were closed beyond 256 KiB of bounds, which keys of 32 bytes reach at 4,096 stretches. From format 7, `ReadSpans::finer` keeps them open up to 256 KiB of differences.

**Tests.** `test_a_large_transaction_is_no_rival_between_its_nodes`, `Rivals.ACommitInPartsIsOneOnlyWhereItWrites`, `SoIsAMergeOfAnySize` and `AWriteBetweenLongKeysIsNone`.

**Cost.** Servers keep the keys of staged sets in memory. A large merge that rewrites a node with the same value is no longer a conflict.
