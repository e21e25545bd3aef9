# `--keep` deleted backups beside a log of unknown history

**Found by** the tester of the fixes to moving in, by reading.

**How it showed.** With the archive's head damaged, `--keep 1` exited 0.

**Cause.** The check for lost writes only warned of what it could not read.

**Fix.** It deletes nothing then, and says why.

**Tests.** `test_nothing_is_deleted_beside_a_log_whose_history_is_unknown`.

**Cost.** None.
