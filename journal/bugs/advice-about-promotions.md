# Advice about promotions that was wrong

**Found by** the testers of sites, as leads.

**How it showed.** `promote` said that a site "serves already" while its leader could commit nothing. Voters that were
formed again advised a restore, though their standby had newer data. A refusal after fencing didn't say that nothing
served. `force-verified` said that only an operator could have made voters replicas.

**Cause.** Each message was written for its commonest case.

**Fix.** `promote` fails with the leader's advice, a replica's newer log is named first, and the other two say the rest.

**Tests.** `LastCopy.ALeaderThatCannotCommitIsNotSaidToServe` and
`LastCopy.VotersThatWereFormedAgainElectNobodyPastAReplica`. The last two wordings have none.

**Cost.** None.
