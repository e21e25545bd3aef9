# A transaction that met a running merge lost its claim, and starved

**Found by** the tester of the core.

**How it showed.** Beside two feeds of large transactions and a busy counter, 17 of 49 transactions lost a quick fourth or later try. After the fix none of 232 did.

**Cause.** The claim ended when the commit was logged. The state machine then said `retry`, and the write that had been held back passed.

**Fix.** A claim lasts until the verdict if its commit is in parts, meets a running merge, or is a fourth try. Meanwhile no new merge starts in its globals. If a merge outlasts such a try's whole turn, the next turn waits up to 10 s for it. All this is in the leader, so it needs no format. `Merges::adopt` is as it was.

**Tests.** `LargeCommits.*`.

**Cost.** Those behind such a claim wait for its commit to apply, within the same 1.5 s. Other claims still end at the logging.
