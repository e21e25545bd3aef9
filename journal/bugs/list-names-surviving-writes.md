# The list of lost writes named 500 that had survived

**Found by** the tester of sites.

**How it showed.** An old leader that had missed the last election listed its whole log.

**Cause.** A log that ended in an earlier term counted as shared only up to the heir's commit, which a reboot had put
back.

**Fix.** Such a log lists nothing. The leader of the later term had all that was acknowledged in it, so Raft may cut it
as usual. I had expected to need a new format, with the start of each term.

**Tests.** `LastCopy.AServerThatMissedTheLastTermListsNothing`.

**Cost.** None.
