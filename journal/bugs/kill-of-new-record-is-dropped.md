# A `KILL` of a record that a run had found empty was never sent

**Found by** a tester.

**How it showed.** A program found a new record empty, watched `$ZUT`, and killed it. In 3 of 40 rounds a node survived that had been acknowledged before that time.

**Cause.** `Writes` kept what the try had killed and what it had seen empty in one set, and dropped a kill of either.

**Fix.** Only an earlier `KILL` of the same try makes a kill needless. So a run in which the program wrote always commits.

**Tests.** `AKillOfWhatWasSeenEmptyIsStillSent`, and `ARecordThatWasFoundEmptyIsNotSoAfterAnInput`.

**Cost.** Such a kill is now sent.
