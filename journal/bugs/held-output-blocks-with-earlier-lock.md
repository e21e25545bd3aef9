# Held output blocked at a paused screen, with an earlier lock held

**Found by** the fixer of [the same bug for the awaited lock](held-output-freezes-chart.md).

**How it showed.** A program that had a lock wrote a line in a bare `TSTART`, and waited for another lock. Its user then pressed Ctrl-S. It blocked in the write, and kept the first lock.

**Cause.** The line was held back, so it met a pause that came after the `WRITE`. So did the engine's own flush, whose timer was held.

**Fix.** Such output goes to a [courier](kill-drops-output-of-commit.md), and the program goes on, as it would have on a file. Its next output, or a fork, waits for the courier.

**Tests.** `test_held_output_keeps_no_lock_at_a_screen_that_was_paused_after_the_write`, which was an expected failure.

**Cost.** One more process while the screen is paused.
