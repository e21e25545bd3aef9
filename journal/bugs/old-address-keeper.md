# A process that was left behind gave receipts

**Found by** the tester of the replicated core.

**How it showed.** Server 2 moved to a new address, and its old process went on running. An increment returned 1, the leader crashed, and the node held 0.

**Cause.** The leader named its keepers by id. The agent deposited with any process that gave that id, and the old one was still in the leader's term.

**Fix.** The leader names each keeper by the nonce of its start, and each `Directory` gives the sender's. An agent that has no connection to that very process waits for the commit.
It also [dials the new address](readded-id-never-dialled.md), or the name again.

**Tests.** `MovedName.OnlyTheNewProcessTakesDeposits`, `AgentsServers.AMemberThatMovesIsDialledAndOnlyItsOwnStartKeepsDeposits`.

**Cost.** About 9 bytes in each `Directory`, and for each keeper in an `Escrow`.

**Dropped.** A keeper could refuse while it hears no leader. But it can't know for 300 ms, and a receipt in that time would be as wrong.
