# A backup in a gap was called damage

**Found by** the tester of the fixes to the tools.

**How it showed.** `restore --check` failed with "damaged" while the newest backup lay in a recorded gap.

**Cause.** It read the log from that backup, and the reader didn't consult the gaps.

**Fix.** The check warns instead. The reader names a gap as one, whoever meets it.

**Test.** `Histories.ABackupInAGapIsNoDamage`.

**Cost.** None.
