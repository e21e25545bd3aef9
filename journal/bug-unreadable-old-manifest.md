# An unreadable manifest blocked the sound backups

**Found by** the tester of the fixes to the tools.

**How it showed.** One bad sector under an old manifest failed every restore, and `--keep`.

**Cause.** [The first fix](bug-damaged-old-manifest.md) passed over only a failed checksum.

**Fix.** A failed read counts as damage too. Since the error may pass, `--keep` spares every file that is no newer than that manifest.

**Tests.** `test_an_unreadable_old_manifest_does_not_block_a_sound_backup` and `..._retention`.

**Cost.** Those files stay until the operator deletes the manifest.
