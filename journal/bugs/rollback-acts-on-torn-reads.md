# An M transaction acted on a state that never existed

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** Two stocks always summed to 100. A transaction read one before a transfer and one after, rolled back, and stored an alarm. Another raised `DIVZERO` for a node that it had just found positive.

**Cause.** An awaited transaction's reads were checked only at its commit, and before `GVUNDEF`. A turn could even bring a value whose write was then lost.

**Fix.** `Transactions::check_reads` checks them before each answer reaches the program, and restarts the try if they no longer hold. `OneInstant` spares the check for a first read, for the answers of a turn, and for a cached copy that the process has used before. Such a turn no longer brings uncommitted values.

**Tests.** `test_no_way_out_of_a_try_acts_on_half_of_a_transfer` and `test_an_answer_that_came_with_a_turn_is_not_mixed_with_a_later_one`.

**Cost.** None in a run. Otherwise, once a try has made a read that its process hasn't cached, each such read, and each first use of a range, takes one more trip, which is logged. Each turn at a busy node waits for the last one's commit, which [once gave](../m-transactions.md#turns) 140 commits a second in place of 385.
A try that a check cuts short hasn't shown all that it needs. So until one has reached its commit, the third claims the whole of each global that they read, and the fourth of a quick one everything, for at most 1.5 s. A commit beyond such a claim gives up its turn first, or it would spoil later ones. `test_the_fourth_try_commits_though_each_earlier_one_is_cut_short` shows that.

**Weighed.** Checking only at each way out would be cheaper. But a loop that never ends has none. And by the time the engine's handler sees an error, `$ECODE` may be set and a compilation half done, and a restart undoes neither.

Later fixes cover [handlers](trap-reads-later-instant.md), and end [the claim of everything](fourth-try-holds-up-all-writers.md).
