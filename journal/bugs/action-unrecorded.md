# A copy of the whole store went unrecorded

**Found by** the developers, as a known issue.

**How it showed.** `history --admin` lacked a stale backup, after its server had restarted without reaching a leader.

**Cause.** Actions that were not yet in the log were kept only in memory.

**Fix.** The server keeps them in the file `acts`, which is synced before it gives out a checkpoint or its log.

**Test.** `test_a_stale_backup_after_a_power_cut_is_taken_and_stays_on_record`.

**Cost.** Two syncs for each action, off the log's thread. If that file can't be written, the server warns and goes on, since a full disk must not stop a backup.
