# Ctrl-S made a waiting transaction fail

**Found by** the check of the promises under faults.

**How it showed.** A bare `TSTART` wrote a line and waited for a chart. Its user paused the screen for a second. A conflict then raised `TRESTNOT`. So it did if the screen was paused before the `WRITE`, or with no output but a job interrupt.

**Cause.** Wherever output would block, the library [gave up the checkpoint](held-output-freezes-chart.md) and let the engine write.

**Fix.** A pause never ends the checkpoint. If the output would have left before the pause, the transaction goes on, and a courier takes it. If a file's process would be blocked by now, this one withdraws its lock call, and waits for the screen with its checkpoint.

**Tests.** `test_a_paused_screen_does_not_make_an_error_of_a_conflict`.

**What failed.** My first tests passed without the fix. A transaction waits for a lock ahead of its `TSTART` for up to 5 s, and holds no output until then.

**Left.** The hold still ends after a minute, and 5 s after a job interrupt.
