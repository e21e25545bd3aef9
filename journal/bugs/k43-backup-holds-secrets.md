# A backup held the secrets of live sessions

**Found by** the developers, when they masked the archive's.

**How it showed.** The secrets of open sessions stood in a backup's tables. With an agent's socket, its reader could act as those sessions.

**Cause.** A backup is a copy of the store, and the store held each secret as it was.

**Fix.** From format 5 a session's row holds 64 bits of the secret's SHA-256, in a table of its own. The archive's mask is the first half of that, so a replay can still match the two.
Sessions of earlier releases keep their rows and still open. Rewriting those would leave the old bytes in the tables all the same, and their clients stop at the upgrade.

**Tests.** `test_a_backup_holds_no_sessions_secret`, `Secrets.*`.

**Cost.** A few hashes when a session opens, and one for each message with a wrong secret. The right one is remembered in memory.
