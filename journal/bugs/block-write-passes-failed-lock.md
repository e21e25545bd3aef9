# In a block, a write behind a failed lock applied

**Found by** the tester of the clients.

**How it showed.** A C transaction polled a lock call that had timed out, set the chart, and only then read the failure. It overwrote the holder's chart.

**Cause.** A block took a call at once if none of its own was unanswered, so the session's queue never got to abort it.

**Fix.** It does that only if the session has no lock call that is undecided, or failed and unread.

**Tests.** `BlockEndings.AWriteBehindTheSessionsOwnFailedLockIsAborted` and `SoIsOneBehindAFailureThatHasComeButIsUnread`.

**Cost.** A block's calls wait behind a lock call on the session's own handle, as all others do.
