# Replicas on old disks elected themselves

**Found by** the tester of sites.

**How it showed.** Three replicas were put back to when they were the voters. They served without 50 writes, and both
real voters exited.

**Cause.** A unanimous election counted only the electors of the candidate's own log. A refusal from anybody else meant
nothing.

**Fix.** Every poll goes to every member, and `VoteReply::holds` says how far a winner's log must reach. Any answer or
poll that shows a newer log blocks a unanimous election. A replica names only its last commit: after a power cut it may
rightly have entries that no voter synced.

**Tests.** `LastCopy.ReplicasOnDisksFromWhenTheyVotedElectNobody`.

**Cost.** After a power cut, the election waits a second if a replica is silent.
