# `verify` compared two different entries

**Found by** the second tester of the operator's tools.

**How it showed.** Exit 3 on sound replicas, after the reply to the mark was lost and a follower restarted.

**Cause.** The retry logged the same token again. Most servers kept the first mark, and the restarted one the second.

**Fix.** Each try has its own token, so a token names one entry.

**Test.** `VerifyComparesOneEntryThoughItsMarkWasLoggedTwice`.

**Cost.** The mark of a lost try keeps its view for up to ten minutes.
