# A large transaction of adds starved behind small writes of its nodes

**Found by** the tester of [K19's fix](k19-large-transaction-stops-writes.md), which caused it.

**How it showed.** 50,000 adds didn't commit in 35 s beside 2,000 groups a second that each set 60 of their counters. A bystander's 100 adds waited with them.

**Cause.** Each write could outdate only 64 nodes, but together they outdated more than the steps worked out.

**Fix.** Once the commit has come, each write works out as many nodes as it outdates. That work goes round the keys, so that one busy node with very many adds isn't worked out for every write.

**Tests.** `CommitInParts.NorByManySmallWritesNorByOneBusyNodeThatHasMostOfThem`.

**Cost.** Until the commit, each such write costs two more reads and a write for each node.
