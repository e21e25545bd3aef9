# A kill during a commit loses the transaction's output

**Found by** the fixer of [the same bug for a stop](stop-drops-output-of-commit.md).

**How it showed.** A bare `TSTART` writes a line to the principal device and sets a node. Its process gets `kill -9` before it hears of the commit. The node is set, and the line never appears.

**Cause.** The line is held in the process until the commit's outcome is known.

**Fix.** None: it is open. Letting the line out first would make `TRESTNOT` ordinary for every program that prints.

**Tests.** `test_a_kill_in_a_commit_loses_nothing_that_was_held_for_the_principal_device` is an expected failure.
