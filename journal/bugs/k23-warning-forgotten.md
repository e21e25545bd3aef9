# The warning of a dead holder was forgotten

**Found by** the developers of large lock tables, who recorded it as a known weakness.

**How it showed.** A holder of `^PAT(7)` was killed, and then 102,000 other names expired. The next holder of `^PAT(7)` was not warned.

**Cause.** The table of such names dropped its oldest beyond 100,000.

**Fix.** From format 5 the oldest mark of the global with the most marks moves up to that global, and keeps its sequence. So the set of names that warn only grows,
and a program that leaves very many names spoils no other global's warnings.

**Tests.** `FullTableOfMarks.*`, and `AbandonedLocks.ASmallTableWarnsWheneverAnUnboundedOneDoes`.

**Cost.** False warnings in that global, until somebody locks it exclusively. Each mark has one more index entry.

**Rejected.** Moving up the oldest of all would make every chart warn because of a batch job. Giving the global a new mark would overrule every later takeover, again and again.

**Not changed.** The two rarer errors in `docs/locks.md`. One warns when nobody can know. The other is silent only about a holder that had finished its work and sent its unlock.
