# A session whose write a forcing lost got no more answers

**Found by** the tester of the membership fixes.

**How it showed.** Its writes and its unlock timed out, while its pings kept its locks alive.

**Cause.** Its next request skipped the lost number, and so got `retry` for ever.

**Fix.** The first entry after a forced term's leap dooms every session, once the recovered deposits have applied. Clients hear `expired`, and the locks pass on with their leases, with the usual warning.

**Not taken.** Ending only those that skip a number misses a session whose lock or unlock was lost and that sends nothing more: one shares its lock with the next holder, and the other keeps it for good.
An early grant also lets a sound client confirm a number ahead of the state.

**Test.** `test_a_session_that_lost_a_write_in_a_forcing_can_unlock_or_is_ended`.

**Cost.** Sessions also end at a forcing that lost nothing, since no server can tell.
