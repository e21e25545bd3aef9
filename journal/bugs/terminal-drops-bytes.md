# The shell ran a typed line without its Latin-1 bytes

**Found by** the tester of the native clients.

**How it showed.** On a Latin-1 terminal, `kill ^NAME("René")` killed `^NAME("Ren")`.

**Cause.** libedit skips bytes that are not UTF-8.

**Fix.** The shell reads the characters for libedit, and refuses a line in which any byte was skipped.

**Test.** `test_a_typed_line_that_is_not_utf8_is_not_run`.

**Cost.** Ctrl-Z and `fg` [drop a half-typed line](shell-runs-unseen-line.md), where libedit's own reader redrew it.
