# Held output blocks at a paused screen, with an earlier lock held

**Found by** the fixer of [the same bug for the awaited lock](held-output-freezes-chart.md).

**How it showed.** A program that has a lock writes a line in a bare `TSTART`, and waits for another lock. Its user then presses Ctrl-S. It blocks in the write, and keeps the first lock.

**Cause.** The line is held back, so it meets a pause that came after the `WRITE`. A Ctrl-S between a grant and the commit does the same to the new lock.

**Fix.** None: it is open.

**Tests.** `test_held_output_keeps_no_lock_at_a_screen_that_was_paused_after_the_write` is an expected failure, for the earlier lock only.
