# A recorded gap was taken for damage

**Found by** the tester of the operator's tools.

**How it showed.** After a gap, `history` listed nothing, and `restore --check` never read the later log.

**Cause.** Both began at the oldest backup, and read on as if the log were unbroken.

**Fix.** The head records both sides of every gap, so a lost file can still be told from one. Both commands take each stretch from its oldest backup, and warn of what lies between. `history --admin` now reads from the first archived entry, which may be before any backup.

**Test.** `AreReplayedOnBothSidesOfEachGap`, `AHeadInFormatOneTellsOfItsLastGap` and `test_the_archives_record_begins_before_its_oldest_backup`.

**Cost.** None.
