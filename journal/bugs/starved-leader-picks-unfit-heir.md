# A starved leader handed over to a voter whose disk was nearly full

**Found by** the tester of sites, in [the fix for starved servers](starved-servers.md).

**How it showed.** The heir's disk was nearly full, or it was cut off from the agent and the third voter, though a sound voter was there. Writes went on.

**Cause.** The choice had a test of its own, which asked only whether the voter could help to commit.

**Fix.** It now shares `Raft::is_fit_to_lead` with the choice of a preferred site's heir. That also asks for room on the disk, unless the leader has none either, and for quick answers.

**Tests.** `Starvation.ALeaderPassesOverAVoterWhoseDiskIsNearlyFull`.

**Cost.** If the only fed voter is nearly full or slow, the starved leader stays.

**Open then, and fixed by [one test of a leader](../one-test-of-a-leader.md).** That test can't see whom the heir reaches, since followers send each other nothing while there is a leader. A cut-off heir then commits through the starved server, so calls wait much as they did before. A fix needs probes between followers, and a report of them. `Starvation.KnownIssueALeaderPassesOverAVoterThatIsCutOffFromTheOthers` is the expected failure.
