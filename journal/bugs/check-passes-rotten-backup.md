# `restore --check` passed a folder whose old backup had rotted

**Found by** the tester of backups.

**How it showed.** "All intact", and then no moment before the newest backup could be restored.

**Cause.** It read only the newest backup.

**Fix.** With no backup or moment named, it reads each file of every backup once, and every manifest, and names each
backup that is damaged.

**Tests.** `test_a_check_names_every_old_backup_that_has_rotted`.
`test_an_unreadable_old_manifest_does_not_block_a_sound_backup` now expects the check to fail, and a real restore to
succeed. The test that ruins backup 1 and takes another now checks backup 2 by name.

**Cost.** A check reads the whole folder.
