# With one server down, an archive on a thin link stopped for good

**Found by** the second tester of the operator's tools.

**How it showed.** It sent 14 MB for a backlog of 2 MB, and never moved.

**Cause.** The timeout was twice the last call's length, so the dead server's instant refusal put it back to 1 s in every round.

**Fix.** Only a piece that arrives can shorten it.

**Test.** `AServerThatRefusesAtOnceDoesNotCutShortTheWaitForAThinLink`.

**Cost.** If one server is frozen while the others have nothing to give, the archive may resume up to a minute late.
