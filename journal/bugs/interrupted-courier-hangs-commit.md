# An interrupt to a courier hung its parent

**Found by** the tester of the fixes to M, which had caused it.

**How it showed.** A tool sent `SIGUSR1` to every `mumps` process. A job hung after its commit, with its locks.

**Cause.** That signal also released [the courier](kill-drops-output-of-commit.md), and two of them merge.

**Fix.** A word in the shared memory releases it. The parent also wakes one that is stopped, and writes what a killed one hasn't. It is now named `larch-courier`.

**Tests.** `test_no_signal_to_a_courier_loses_or_holds_up_its_output`.

**Cost.** None.
