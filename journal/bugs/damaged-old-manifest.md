# One damaged manifest blocked the sound backups

**Found by** the tester who followed other systems' public bug reports.

**How it showed.** `--list`, restores and `--keep` all failed with "fails its checksum".

**Cause.** Every manifest was read, and the first bad one threw.

**Fix.** A damaged one is named and left out. If it is later than all sound ones, a restore must be told which backup to use, so that an older state is never taken for the newest. `--keep` spares it and the files that it still names, as it may be another cluster's.

**Test.** `ADamagedManifestBlocksNothingUnlessItMayBeTheNewest`.

**Cost.** Its space is freed only when the operator deletes it.
