# A server that was stopped on purpose lost its vote once the leader had restarted

**Found by** a tester.

**How it showed.** It was suspended after 30 s, and so could not stand in when another died.

**Cause.** Only the processes that had heard its goodbye knew of it.

**Fix.** Voters pass that on to a process that has never reached it. It is still forgotten if all restart at once.

**Test.** `Mending.AServerThatWasStoppedKeepsItsVoteThoughTheOthersRestart`.
