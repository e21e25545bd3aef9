# A rebuilt server's copy was only in the page cache

**Found by** the tester who read the code against outside docs and sources.

**How it showed.** A rebuild met a failed sync and exited. After the restart the server counted as sound, and after a remount it was damaged.

Rebuilds and backups share `Download`, so the cause, fix and tests are those of [the backup's bug](backup-after-failed-sync.md).
