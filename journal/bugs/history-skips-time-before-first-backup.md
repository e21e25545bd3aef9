# `history` left out what was archived before the first backup

**Found by** a tester of the operator's tools.

**How it showed.** The archive's first backup was interrupted. A kill that was archived meanwhile was not listed, with exit 0 and no warning.

**Cause.** The search began at a backup, as a replay must. But archived changes need none.

**Fix.** Unless `--keep` has deleted backups, it begins where the archive does, and warns of any entries there whose changes are missing.

**Tests.** `test_history_lists_what_was_archived_before_the_first_backup`.
