# `history --since` did not say that it began later

**Found by** the tester of backups, by reading.

**How it showed.** With a time before the oldest backup, it gave no warning that earlier writes were left out.

**Cause.** A history begins at a backup, whatever was asked.

**Fix.** It warns, as it does of a gap.

**Tests.** `test_a_history_says_so_if_it_begins_later_than_was_asked`.

**Cost.** None.
