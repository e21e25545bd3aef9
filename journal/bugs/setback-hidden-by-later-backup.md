# A later backup hid that the clocks had gone back

**Found by** the tester of the fixes to the tools. The fix for [a fast clock on the backup machine](backup-clock-ahead.md) brought it.

**How it showed.** The servers' clocks went back after a time, and a backup was taken. A restore to that time exited 0 with a later write.

**Cause.** The backup was dated only by the servers' clocks, so it looked older than the time. Starting from it passed over the recorded step.

**Fix.** The servers' date overrules the backup machine's only if their clocks never went back over that time.

**Test.** `test_a_later_backup_does_not_hide_that_the_clocks_went_back`, in `tests/rig/test_moments.py`.

**Cost.** None.
