# Servers that had listed lost writes gave no site lease

**Found by** a tester.

**How it showed.** After a forced election all five servers were up, and nothing was served.

**Cause.** Giving up its own tail marked a server as having lost its disk, and so its fence. Two such places grant nothing.

**Fix.** From format 9 such a server stores that it has kept its fence, and says so in its replies.

**Test.** `Takeover.ServersThatHaveListedWritesStillGiveASiteLease`.
