# Some changes of members stopped the cluster, and others were wrongly refused

**Found by** a tester.

**How it showed.** - Removing a replica that the site lease needed left the leader `waiting`.
- A move to a standby with full disks stuck halfway, and no write was taken.
- A move picked a dead spare for a voter, and was refused.
- A site's only replica could not be replaced, nor a lost arbiter removed after a promotion.
- A spare took the vote of a server that had just been replaced, which left four voters.

**Cause.** Changes were judged by votes alone, or by a layout that they only passed through.

**Fix.** A change is refused unless the grantors that follow from it grant now, and commits would have room. A replacement is
judged by its end, and a site that has not caught up is no standby. A move takes sound replicas first. No spare is seated
while the live votes are already an odd number.

**Test.** `Serving.*`, among them `NoOrderThatIsAcceptedEndsService` with random orders,
`Mending.NoSpareTakesAVoteThatANewcomerHasTakenAlready` and `test_a_lone_replica_is_replaced`.
