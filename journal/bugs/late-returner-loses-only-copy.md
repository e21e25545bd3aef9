# A server that returned late after a forcing dropped the only copy of the lost writes

**Found by** the tester of the fixes to consensus. A server with 20 acknowledged writes was away while a forcing lost them, and while the cluster wrote 420 MB more. It then copied the leader's store over its own, in silence.

**Cause.** A contradiction was found only by comparing entries, and the leader had dropped all that the server had.

**Fix.** Before it asks for a copy, a server compares terms with the start of the leader's log. It exits with code 65 if a forcing lies between, unless it is empty.
It also does if its own committed entry has the later term, which happens when the forced leader had a long tail that never committed.

**Tests.** `Snapshots.NoneReplacesAStoreThatAForcingPassedBy` and `NoneReplacesAStoreFromALaterTerm`. `AServerThatOnlyLaggedThroughAForcingCatchesUpWhileTheLogShowsThat` guards the other side.

**Not chosen.** Setting the files aside and going on needs room for two stores, and `damaged/` is cleared by the next damage. Telling a lagging server from one with lost writes needs each forcing's last entry in the replicated state.

**Cost.** A server that only lagged through a forcing, and returns after the leader has dropped the forcing from its log, stops too. The operator empties its folder, as the runbook says.
