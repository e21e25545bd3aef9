# A retried transaction starves if it reads what its session has just written beside it

**Open.** **Found by** the tester of [an earlier fix](write-beside-block-ends-claim.md). 0.8.0 has it too.

**How it shows.** A C or C++ function sets a node on its plain session, and then reads it in its block. The first try commits. But after one conflict it loses all 100 tries, with no other writer. Nothing is lost.

**Cause, by reading.** A claim brings the answers to the last try's reads. Those are older than the session's own write, which doesn't drop them.

**Fix.** None was tried. The block could forget them when its session writes.

**Test.** `Claims.KnownIssueAFourthTryReadsWhatItsSessionHasJustWrittenBesideIt`, an expected failure.
