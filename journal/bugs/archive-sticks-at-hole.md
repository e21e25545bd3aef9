# An archive stayed silently at a hole in the kept log

**Found by** the tester of backups.

**How it showed.** It said that restores could begin, and then spun, archiving nothing.

**Cause.** A server answered with the archive's own last entry and "there is more", so it never counted as lacking the
log.

**Fix.** `LogSource` takes such a piece for a lack. It tries the other servers, and then crosses the gap with a new
backup. The reader decides, so it works with old servers too.

**Tests.** `AServerWhoseLogHasAHoleRightAfterTheEntryLacksTheLog`.

**Cost.** None.
