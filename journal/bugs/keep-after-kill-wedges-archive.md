# `--keep` left an archive that could not start

**Found by** the tester of the operator's tools.

**How it showed.** After a kill just as a log file was begun, and `--keep 1`, `--follow` said that a file was missing.

**Cause.** The begun file, which lay beyond the head, was taken as proof that the one before was finished.

**Fix.** The file that the head names is never deleted.

**Test.** `AFileThatACrashLeftBeyondTheHeadDoesNotReplaceTheOneBefore`.

**Cost.** None.
