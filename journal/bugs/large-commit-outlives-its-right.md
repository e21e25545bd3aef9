# A transaction in parts wrote a node after the right to it had gone

**Found by** the tester of rights.

**How it showed.** A commit of 6,000 sets waited for a merge while its agent lost the right to one of their nodes. It then wrote that node.

**Cause.** The parts were judged by the old rights. Of the commit, only the start of each span of its cover was judged, and a cover joins neighbouring spans.

**Fix.** The leader puts the parts of the cover that the agent may not write in `Commit::forbidden`, and the commit is denied if anything staged lies there. It needs format 7.

**Tests.** `CommitInParts.IsDeniedIfAPartWritesWhatHasBeenForbiddenSince` and `Rights.LeaveTheRestOfASpanUnwritable`.

**Cost.** One seek for each forbidden span, only for a limited agent's transactions in parts.

**Wrong guesses.** Judging whole spans would deny a permitted transaction whose cover merely crosses a forbidden node. Cutting the cover to the rights needs no format, but can pass the limit of 1,024 spans. Dropping all staged parts at a change would fail bystanders.
