# $QUERY on the port overran GT.M's buffer

**Found by** the developers, who had fixed it in the library only.

**How it showed.** A loop of `$QUERY` to a long value under a long key raised `CMI-E-OVERRUN`, and the program lost its locks.

**Cause.** The reply carries the key and the value, and could exceed the 32,787 bytes that GT.M receives.

**Fix.** Such a reply becomes `LIMIT`, which keeps the locks. The value can't be left out, since `MERGE` sends the same request and uses it.

**Test.** `NoReplyToAQueryOverrunsGtmsBuffer`. `test_long_values_arrive_whole_or_fail_clearly` expected such a `MERGE` to work, which it did by luck. It now expects the error, and a `MERGE` of 31,000 bytes to work.

**Cost.** On the port, `$QUERY` and `MERGE` can't pass such a node.
