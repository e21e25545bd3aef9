# `member remove` stopped all writes until a copy ended

**Found by** the tester of the operator's tools.

**How it showed.** The follower that remained was copying the leader's store, and no write was answered for the whole copy.

**Cause.** Both the tool and the leader counted any verified server that answered.

**Fix.** Both want a quorum that is [sound](status-wait-cut-off.md). The tool looks for 3 s before it refuses, since a new leader knows nothing of its followers yet.

**Test.** `Soundness.ARemovalWaitsForAVoterThatIsCopyingTheStore`.

**Cost.** A refusal takes 3 s.
