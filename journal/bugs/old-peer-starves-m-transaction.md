# A new M program's transaction starves beside an agent or leader of 0.8.0

**Found by** the tester of the last fixes to M. [Checking each read](rollback-acts-on-torn-reads.md) had caused it.

**How it showed.** An awaited transaction of 3,000 reads never committed in 15 s beside one writer. The old library made 108 commits. No data was lost or wrong.

**Cause.** By reading: 0.8.0 doesn't know that a check keeps the turn, so each check ends it.

**Fix.** None was tried: it is open. The manual's order of upgrading avoids it, but going back doesn't.

**Tests.** None, as it needs the old release's programs.

**Cost.** None.
