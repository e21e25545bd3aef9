# A bare `TSTART` that was about to roll back raised `TRESTNOT`

**Found by** the tester of the changes to M's transactions and terminals, which had caused it.

**How it showed.** It read an unchanged node after an earlier read had gone stale.

**Cause.** The check asked whether all the reads held now, though it is enough that they once did.

**Fix.** Before that error, the leader is asked whether the new read has been written since the try's instant. If not, the try goes on.

**Tests.** `test_a_lost_try_that_cannot_restart_may_read_what_has_not_changed`.

**Cost.** None. If both have changed it is still an error, where a file would show a state that never existed.
