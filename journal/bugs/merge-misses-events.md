# `MERGE` missed `$ZMAXTPTIME`, and could drop an interrupt

**Found by** the tester of the fixes for M. Both came with [the guard on `MERGE`](interrupt-reruns-merge.md).

**Cause.** The word that `MERGE` and `ZWRITE` read in place of the pending event showed only what Ctrl-C and a hang-up had set. And an interrupt that had made way for `$ZTIMEOUT` was sent again only at the next error, so never if the timeout was cancelled.

**Fix.** One function copies every event that doesn't resume the command, and sends a waiting interrupt again if nothing is pending. It runs after each signal, at each jump, after `SET` of a special variable, and before each wait and each command that reads the word.
The last is needed because `TCOMMIT` takes back a timeout with no signal.

**Test.** `test_zmaxtptime_ends_a_transaction_in_a_merge_or_a_zwrite`, `test_an_interrupt_in_a_merge_is_served_though_ztimeout_is_cancelled`, `test_a_timeout_that_a_commit_has_taken_back_ends_no_later_zwrite`.

**Cost.** One more hook for each such command.
