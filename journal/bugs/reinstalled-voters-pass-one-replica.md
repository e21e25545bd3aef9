# Reinstalled voters serve an empty database while a lone replica is away

**Found by** the second tester of the fixes to sites.

**How it showed.** The voters were formed again while the only replica was cut off for 4 s. A counter that stood at 500 gave 1, and the replica then stopped.

**Cause.** Founders ask who could have been promoted, and not who could hold data.

**Fix.** A first election waits for an answer from every replica. The advice, and the question of `site resume`, now ask
whether a silent one holds data.

**Tests.** `test_voters_that_are_formed_again_wait_for_a_lone_replica`, and
`LastCopy.VotersThatWereFormedAgainElectNobodyPastAReplica`, with one replica emptied.

**Cost.** A new cluster whose replicas have not all started needs `larch site resume`.
