# An old server opened a newer log, led, and aborted

**Found by** the tester of a site's upgrade, FileMan and certificates.

**How it showed.** After an upgrade's first start was killed, the old program started on the folder and died of a malformed entry.

**Cause.** Only the store's format key kept it out, and the log has new entries before the store is flushed.

**Fix.** The disk format is now 3, and `identity` says so durably before the store or the log is opened. A `static_assert` makes the next state format raise it again.

**Test.** `OlderProgramsAreShutOutBeforeTheStoreOrTheLogIsTouched`.

**Cost.** There is no way back to 0.6.0 after a first start, even one that failed, except from a backup.
