# Regular interrupts kept a `MERGE` from ending

**Found by** the reader of other systems' public bug reports. With one interrupt a second, a copy of 20,000 nodes started again for ever.

**Cause.** GT.M restarts a `MERGE` after each interrupt.

**Fix.** [That of the repeated `MERGE`](interrupt-reruns-merge.md).

**Test.** `test_a_merge_ends_in_a_storm_of_interrupts`.
