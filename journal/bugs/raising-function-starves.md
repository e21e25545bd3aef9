# A Python transaction that raised starved beside a writer

**Found by** the tester of the clients.

**How it showed.** A function that read a busy counter and raised was run 100 times.

**Cause.** The `with` rolled back first. That let the waiting writer in, so the check always failed.

**Fix.** [The check comes first](stale-exception-escapes.md), while the try has its claim and its locks. A check in mid-try no longer ends the claim either: it carries `keeps_turn`, which the leader takes out before logging.

**Tests.** `test_a_function_that_raises_is_judged_while_it_has_its_lock`, `BlockEndings.ACheckInMidTryLeavesTheClaimToTheEnding` and the scenario `ACheckEndsTheTurnUnlessItAsksToKeepIt`.

**Cost.** None. An older agent or leader drops the mark, and ends the claim as before.

**What failed.** The scenario did at first, since the simulator compared the sent commit with the logged one, mark and all.
