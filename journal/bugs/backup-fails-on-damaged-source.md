# One bad block failed a backup, though two servers were sound

**Cause.** A backup tried the next server only until its copy began. A damaged server now stays up and verified while it copies another store, so it could be chosen again for hours.

**Fix.** Servers that report a damaged store come after those that are as far along and don't. A table with the wrong checksum sends the backup on to the next server.
Other failures in mid-copy still end it, since the next backup can resume from the same server.

**Test.** `test_a_backup_turns_from_a_damaged_source_to_a_sound_one`.
