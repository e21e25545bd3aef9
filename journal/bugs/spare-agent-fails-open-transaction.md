# A commit that waits through a move to an agent with other rights conflicts

**Open.** **Found by** the tester of [the renewal of rights](new-rights-fail-open-transactions.md). 0.8.0 doesn't have it.

**How it shows.** A client's agent stops during a transaction, and its spare has other rights. The commit fails as `conflict` with no rival. Nothing is lost, and `transact` tries again.

**Cause.** The commit is sent as soon as the connection opens, before the client knows the spare's rights. So it carries the hash of the old ones.

**Fix.** Only for a commit that is made after the move. One that is waiting would have to be held back until the agent has answered, which was not built.

**Tests.** `ClientTest.AnAgentThatAnswersAPing...`, and the expected failure `ClientTest.KnownIssueNoCommitGoesWithAStaleMark...`.
