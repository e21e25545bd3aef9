# A merge that copied nothing copies something at the promoted site, unmarked

**Found by** the tester of [the marks for reordered writes](reordered-writes-are-lost-unmarked.md). 0.8.0 has it too.

**How it showed.** A merge raced a kill of its source, and copied nothing at the main site. The promoted site had a deposed leader's entries, where the merge came first, so a discarded draft lay over the chart. The list had no `CHECK`.

**Cause.** A success with no changes leaves no piece in the kept changes, so the list never sees it.

**Fix.** [An epoch now begins at a committed entry](../committed-epochs.md), so a deposed leader's entries are given up.
