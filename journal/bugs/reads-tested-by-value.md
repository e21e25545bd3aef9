# Reads that are tested by value miss a rewrite, or conflict with no rival

**Found by** the fixer of [handover-hides-rewritten-read](handover-hides-rewritten-read.md). The needless conflict is open.

**How it shows.** A transaction reads a node, somebody writes the same value, all servers restart, and it commits. Or it sees that a subtree exists and makes 2,048 more reads, somebody kills another part of that subtree, and it conflicts. Both results are serializable.

**Cause.** The servers' memory of writes is bounded, is lost in a restart, and doesn't say what a kill left. The state then repeats the reads, but at most 2,048.

**Why.** Where the history is gone, a server can only pass or refuse, which are these two faults. Ending both needs a version for every node and every gap, on disk.

The kill needs no history: the leader could have the state test just the subtree in doubt. But a client joins its spans, and the leader can't tell one subtree from several that were joined, so that could pass a real conflict. It needs a new field in the commit, and was not built.

**Tests.** Since 0.10.0 only serializability is promised, which a change and its undoing don't break: `Rivals.ARewriteThatNoServerRemembersIsTestedByValue`. The needless conflict is the expected failure `Rivals.KnownIssueAKillThatSparesWhatWasReadIsNoneHoweverManyTheReads`.
