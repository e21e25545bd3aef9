# Reinstalled voters served an empty database beside a whole standby

**Found by** the tester of the manual's warnings.

**How it showed.** An increment gave 1 after 500, and the replicas exited with 65.

**Cause.** A cluster that had never had a leader asked no replica.

**Fix.** That of [the reverted replicas](reverted-replicas-take-over.md) and of [the hidden
loss](init-id-hides-lost-disk.md): the replicas' answers block the election, and mark the new disks as having lost data.

**Tests.** `LastCopy.VotersThatWereFormedAgainElectNobodyPastAReplica`.

**Cost.** A new cluster waits a second for replicas that have not started.

**Left.** A silent standby [is waited for](reinstalled-voters-pass-a-slow-standby.md), but lone replicas are not. They
keep their data, and exit with 65 when they return.
