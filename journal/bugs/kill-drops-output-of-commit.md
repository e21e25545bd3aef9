# A kill during a commit lost the transaction's output

**Found by** the fixer of [the same bug for a stop](stop-drops-output-of-commit.md).

**How it showed.** A bare `TSTART` wrote a line to the principal device and set a node. Its process got `kill -9` before it heard of the commit. The node was set, and the line never appeared.

**Cause.** The line was held in the process until the commit's outcome was known.

**Fix.** Before such a commit, the library starts a *courier*, which runs no M. That writes the line when it is told to, or when the process dies. After a conflict it is killed. As on a file, a killed process may thus show output of a transaction that never applied.

**Tests.** `test_a_kill_in_a_commit_loses_nothing_that_was_held_for_the_principal_device`, which was an expected failure.

**Cost.** A `clone` and an `exec` for each commit that holds output. Not measured. It was a `vfork` at first, but a courier that was stopped before its `exec` then froze the process for ever, in 2 of 6 aimed tries.

**Weighed.** Letting the line out first would make `TRESTNOT` ordinary for every program that prints.

**A second loss.** Linux ends all that share the memory of a process that it kills for want of memory, so the courier died too. It now runs a program of its own, of 5 KB, which the library carries and starts from a `memfd`. A socket replaces the shared words and signals: its end releases the courier, whether the parent shuts it or dies. A fork would cost time in proportion to the process, and its child would be the next victim. The test's `kill_for_want_of_memory` fails without this.

**Left.** The end of their container kills both, and loses the line. So does a kill when no process can be made.
