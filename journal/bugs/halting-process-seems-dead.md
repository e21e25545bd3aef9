# ISPROCALIVE gave 0 for a process that had yet to close its files

**Found by** the tester of the fixes to M.

**How it showed.** A program halted at a paused screen. Another machine took it for ended, though its report was unfinished. No release had this bug.

**Cause.** [The first fix for its locks](halt-at-paused-screen-keeps-locks.md) closed the session early, and so freed the lock on its `$JOB` too.

**Fix.** One commit frees all locks but that one, and the session closes after the engine's exit handler.

**Tests.** `test_a_program_that_ends_at_a_paused_screen_frees_its_locks`.

**Cost.** One more round trip at each halt, and a second more in an outage.

**Left.** After `MUPIP STOP`, or if that commit is refused, the session still closes early.
