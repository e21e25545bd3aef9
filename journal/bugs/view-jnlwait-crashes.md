# `VIEW "JNLWAIT"` crashed the process

**Found by** the tester of GT.M and OMI. It died with `SIGSEGV`.

**Cause.** GT.M reads the file's header of every open region, and a remote one has none.

**Fix.** One of [the hooks](nested-lock-drops-names.md) makes it `JNLFLUSH`, which passes over such regions and waits for the other journals too.

**Test.** `test_views_of_journals_and_buffers_lose_nothing`.
