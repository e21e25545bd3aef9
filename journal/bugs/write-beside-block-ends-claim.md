# A transaction starved if its session wrote anything beside it

**Found by** the tester of the clients and connectors. 0.8.0 has it too.

**How it showed.** A C function incremented a sequence number outside its block, or another thread logged on the same session. Beside a steady rival, `transact` lost all 100 tries.

**Cause.** The leader took any write of a session for the end of its try, and so ended its claim.

**Fix.** From the fourth try, a write that is no commit leaves the claim. At first one within the claim still ended it, but the fix's tester showed that a claim has whole subtrees that the try only saw to exist. Earlier claims end as before, since they may lose.

**Tests.** `Claims.AFourthTryKeepsItsTurnThoughItsSessionWritesOtherNodes`.

**Cost.** None to others beyond the 1.5 s that any claim may last.

**Open.** A session has one claim, and a commit doesn't say whose try it ends. So another transaction on the same session still ends or replaces it. `Claims.KnownIssueAndThoughItsSessionCommitsAnotherTransaction` expects that. It needs claims that are named on the wire, which was not built.
