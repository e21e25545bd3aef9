# A backup cost its source the store for one mendable byte

**Found by** the tester of backups.

**How it showed.** One bad byte in a table's footer stopped the source, which then set its store aside. With one on each
server, nothing was served.

**Cause.** The checkpoint was opened under `or_stop`, away from the parity, and RocksDB's words for that footer named no
table to mend.

**Fix.** Nothing that opening a checkpoint meets stops the server, nor does an unreadable sector. A table with a bad end
is now named, also to a rebuild, which then fetches only that one again. The store checks the named table, or else all,
and mends it or notes a flaw. Its MANIFEST is checked first, and by `verify` too.

**Tests.** `ASourceMendsTheBadBlocksThatACopyMeets`, `ASourceWithATableThatWillNotOpenGoesOnWithAFlaw` and
`test_a_backup_outlives_unreadable_sectors_and_so_does_its_source`. The test that a source stops at a bad MANIFEST
became `ASourceWhoseManifestHasLostItsTailOffersNoOldStateAndFailsItsChecks`.

**Cost.** One more read of the MANIFEST for each checkpoint and `verify`.

**Left as it was.** With 400 KB of a recent table ruined, the server still stopped. A debugger showed that a compaction,
which the backup's flush had set off, met the damage first. That stops a server whatever caused the flush, and the
backup came from another.
