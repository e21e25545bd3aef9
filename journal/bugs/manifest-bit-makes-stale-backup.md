# A flipped bit in a MANIFEST gave a stale backup

**Found by** the tester who read the code against outside docs and sources.

**How it showed.** With one bit flipped in the length of a running follower's last MANIFEST record, `larch backup` confirmed a backup that lacked an acknowledged write.

**Cause.** RocksDB takes that for a torn tail, so the checkpoint opened as an older state. Only the live store was compared with the entry that the backup needed.

**Fix.** A checkpoint that is older than the store was before it is damage, and the server stops to be rebuilt. `Download` also refuses an offer below the entry that it asked for.
Both serve rebuilds too, which the same checkpoint could have set back.

**Tests.** `ASourceWhoseManifestHasLostItsTailStopsRatherThanOfferAnOldState` and `AnOfferOlderThanWasAskedForIsRefused`.

**Cost.** None.
