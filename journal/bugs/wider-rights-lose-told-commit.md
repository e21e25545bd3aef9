# A transaction that spanned a widening of rights was acknowledged, and then lost

**Found by** the tester of the record.

**How it showed.** A `$QUERY` loop ended at the edge of its agent's rights, which were then widened. The commit was told from escrow, the leader died, and its write was gone.

**Cause.** The leader vouched because nobody had written what was read. The replay asked the questions again, without the edge, and got another answer.

**Fix.** The same as for [narrower rights](narrower-rights-hide-conflict.md).

**Tests.** The same two.

**Cost.** The same.
