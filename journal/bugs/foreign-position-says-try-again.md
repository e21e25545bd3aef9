# A follower with a position beyond the log was told to try again

**Found by** the tester of the operator's tools.

**How it showed.** After a second restore from one backup, a follower with a position of the first got `unavailable`, and not `view_lost`.

**Cause.** A server can't tell that from being behind, and only a reader that doesn't follow asked for the end of the log.

**Fix.** Once no server has found its start, and one says that it has not reached it, a follower asks too. It doesn't ask at once, nor wait for the answer, since it must work without a leader and keep to its timeouts.

**Tests.** `test_a_follower_whose_position_is_beyond_the_log_is_told_that_it_is_lost`, also with a later epoch.

**Cost.** One short session, in that case only.
