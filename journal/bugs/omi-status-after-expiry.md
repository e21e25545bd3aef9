# OMI's Status succeeded after the lease had expired

**Found by** the tester of GT.M and OMI.

**How it showed.** With the agent cut off, Status succeeded 5 s after another client had got the program's lock.

**Cause.** The agent answered by itself unless it had heard of the expiry. So did an unlock that had nothing to unlock.

**Fix.** Every answer that needs nothing from the cluster now follows a read, which only a live session can make.

**Test.** `NothingSucceedsAfterAnExpiryThatTheAgentHasYetToHearOf`.

**Cost.** One read, usually from the cache. Status waits while the agent is cut off.
