# A transfer to a slow server bounced the lead

**Found by** a tester, as a lead, and reproduced by the fixer of consensus.

**How it showed.** `member transfer` to a follower whose syncs took 2 s went through about 30 terms in 40 simulated seconds. Writes waited up to 3.8 s.

**Cause.** The target's own vote takes longer to sync than the others take to elect one of themselves. The tool asked each new leader again, until its timeout.

**Fix.** The tool gives up after three changes of leader, and says so. A refusal by the leader's measure of the target's syncs was not taken: one hiccup would bar a sound server of an idle cluster.

**Test.** `test_a_transfer_to_a_server_that_loses_every_election_is_given_up`.

**Cost.** The tool asks for the leader's status before each try.
