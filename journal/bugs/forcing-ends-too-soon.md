# No leader if the forced one was lost during a catch-up

**Found by** the tester of the membership fixes. [An earlier fix](forced-same-term-diverges.md) brought it.

**How it showed.** While an empty server copied the store after `force-verified`, a cut or restart left no leader until the command was run again.

**Cause.** A forcing ended with its election, but the empty server counts only once it has caught up.

**Fix.** It now ends with the first commit, and the witness keeps it over a restart.

**Not taken.** In the data folder, it would come back with an old copy of the disk, and lose writes with nobody asked. Nor is it enough that the candidate holds it: a follower may never hear of the commit.
So every forced server must vote while it still holds the forcing. Asking that only of those that may have led [lost writes](unfinished-forcing-returns.md).

A restart of the server that catches up needed [a later fix](restart-forgets-forcing.md).

**Tests.** `test_a_forced_server_may_restart_while_the_empty_one_catches_up`, and `Forcing.OutlastsACutOrARestartOfItsLeaderUntilAQuorumIsVerified`. `Forcing.DoesNotComeBackWithAnOldDiskOfItsLeader` and `Forcing.EndsWithTheFirstCommit` guard the other side.

**Cost.** A byte in each Raft message, and a pair of slots in the witness.
