# One mendable byte made a backup give up a sound source

**Found by** the tester of the fixes to moving in.

**How it showed.** "This server's store is damaged", and then `verify` passed.

**Cause.** A compaction had replaced the table, so only the checkpoint had it. The fix of
`backup-discards-mendable-store` had dropped the retry for that.

**Fix.** If the store passes its check and the checkpoint still fails, the answer is `retry`.

**Tests.** `DamageThatOnlyTheCheckpointHasLeadsToAnother`.

**Cost.** None.
