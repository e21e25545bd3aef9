# An unreadable manifest blocked the sound backups

**Found by** the tester of the fixes to the tools.

**How it showed.** One bad sector under an old manifest failed every restore, and `--keep`.

**Cause.** [The first fix](damaged-old-manifest.md) passed over only a failed checksum.

**Fix.** A failed read counts as damage too. Since the error may pass, no table is deleted meanwhile.

**Wrong guess.** That a manifest names only files that are older than itself. The tester of this fix copied a folder without its times, and lost a backup.

**Tests.** `test_an_unreadable_old_manifest_does_not_block_a_sound_backup` and `..._retention`.

**Cost.** `--keep` frees no table until the operator deletes the manifest.
