# The manual's steps failed beside replicas and arbiters

**Found by** following the manual on real processes.

| Fault | Cause | Fix |
|---|---|---|
| With the main site lost, a backup from a restarted replica lacked all since its last flush: up to 500,000 entries | Only a leader could say how much of the log was committed | A replica notes that in its log, at most every 100 ms, and replays to there when it starts |
| `member replace` refused an arbiter, but for 2 + 2 | It adds first, and arbiters had to be fewer than voters | They may be as many. A quorum still has a store. |
| A sound arbiter could be removed while it had the only second copy | Only votes were counted | That is refused |
| After a move, `member replace` put a replica in a voter's place | The runbook says to copy a `[[server]]`, and the file doesn't follow moves | It asks which role and site are meant |
| A move to two replicas and back left two voters of three | A move made no more voters than there were | It rounds the votes up to an odd number |
| `force-verified` dropped writes that a replica had, without naming it | It looked only at voters | It names the replica, and how to keep them |
| It spoke of losses "after entry 0" if an arbiter had the best log | It went by the applied entry | It goes by the last commit |

**Not taken.** A replica could flush its store once the leader falls silent. That does nothing for a power cut that strikes both sites.
A replacement could take the old member's role unasked, but might then put the data on a machine that was meant for an arbiter.

**Tests.** `Sites.*`, `LastResort.*` and `test_sites.py`.

**`force-verified` chose an arbiter's log that no store reached.** An arbiter has no store to copy, so it would lead for good and serve nothing.
The command now refuses if every voter's log ends before the arbiter's begins. It compares only the entries' numbers, so it misses a voter whose long log is a deposed leader's, or whose store is lost.
