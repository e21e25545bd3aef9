# A container's end lost the output of a transaction that committed

**Found by** the fixer of [the same for a kill](kill-drops-output-of-commit.md), and shown by a tester.

**How it showed.** A bare `TSTART` wrote an order and marked it. Its container was killed in the commit. The mark applied, and the order never came.

**Cause.** The output waited for the commit in a courier, which died with the process.

**Fix.** By [one rule](../writes-follow-output.md). The principal device is treated as an opened one: the transaction takes a turn, checks its reads, lets its output out, and commits. The courier is left only for a paused screen.

**Tests.** `test_what_was_held_for_the_principal_device_has_left_before_the_commit_does`. The simulator catches `transaction_passes_output`.

**Cost.** Two more trips, for a bare `TSTART` that reads, prints and writes. If its turn runs out before its commit and an answer changes, it raises `TRESTNOT`.
