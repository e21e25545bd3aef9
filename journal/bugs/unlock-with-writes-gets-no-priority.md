# Under overload, an unlock in a batch or a commit had no priority

**Found by** the review of the design.

**How it showed.** By reading. An agent or leader with no room refused a deferred unlock, or an M run's, though it let a plain one pass.

**Cause.** Both asked `frees_locks`, which knows only commands that do nothing else.

**Fix.** Both ask `wire::is_urgent`. A batch or commit that frees a lock now passes if it has at most 64 KiB, and is its session's only unanswered call. Without those limits, a flood of them would take the room of renewals.

**Tests.** `Relay.SoCanASessionWhoseUnlockComesWithItsOneSmallWrite`.

**Cost.** None.
