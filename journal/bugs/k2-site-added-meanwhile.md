# A site that the standby had never heard of was passed over

**Found by** the tester of the sites' fixes.

**How it showed.** It had been promoted, and its writes were lost.

**Cause.** Only the sites in the heir's log were doubted.

**Fix.** Silent servers that the log lacks count by their site in the operator's file.

**Tests.** `test_a_silent_site_that_only_the_operators_file_knows*`.

**Cost.** `--not-promoted`, in that case too.
