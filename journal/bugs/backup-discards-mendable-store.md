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

**Damage beyond parity.** With 400 KB of a recent table ruined, the server still stopped, because a compaction that the
backup's flush had set off met the damage first. A server's compaction now fails instead, and notes a flaw. RocksDB may
drop the read's error, so the sync of its folder is failed too, and nothing is installed. Compactions then halt until
the store is replaced or `verify` finds it sound. If 64 tables pile up first, the server stops as before. The tests are
`ServersCompaction.FailsAtDamageButLosesNothingAndStopsNobody` and `test_a_compaction_that_meets_damage_stops_no_server`.
The fixture of `test_damaged_tables.py` had kept its damage away from compactions, and now puts it in their way. Its
first form could not come back: the compaction at a restored server's start deleted the table while a test damaged it.
