# A forced election could leave out a server that answered

**Found by** the project's simulator, and by the tester of the operator's tools, who read that `force-verified` ignores deposits.

**How it showed.** In the simulator, a forced server with an old disk elected a removed server that still ran. And of five servers only the three longest logs were forced, so the last keeper of an
acknowledged write could be left out, under the words "Nothing acknowledged is lost". Neither was shown on real processes.

**Cause.** A forced server's vote was as good as any, for any candidate, and a bare quorum was enough.

**Fix.** [A forced election](forced-same-term-diverges.md) needs the vote of every member that answered, and only a server that the tool has told can win it. So the winner has the best log
and all the deposits. A server that knows of its own removal takes no part, and the tool counts its data as gone.

**What stays.** Writes that only missing or lost disks had are lost. No election can find them, and the tool says so before it asks.

**Tests.** `Forcing.ARemovedServerThatStillRunsGainsNothing`, `Forcing.RecoversTheDepositsOfAKeeperWithTheShortestLog`, `LastResort.*`.
