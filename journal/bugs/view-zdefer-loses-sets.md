# `VIEW "ZDEFER"` lost sets

**Found by** the tester of GT.M and OMI. A program couldn't read its own `SET`, and exited 0.

**Cause.** For a remote region GT.M then only buffers them.

**Fix.** One of [the hooks](nested-lock-drops-names.md) skips the keyword, which does nothing on a file.

**Test.** `test_views_of_journals_and_buffers_lose_nothing`.
