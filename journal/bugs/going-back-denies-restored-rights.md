# Going back to 0.8.0 after a restore denied limited agents everything

**Found by** the tester of the fixes to rights.

**How it showed.** This release restored a backup of 0.8.0, the servers went back, and a permitted write was denied.

**Cause.** [The fix to restored rights](restore-overrides-narrow-certificate.md) wrote `at most` before each row, in a cluster that was still in format 6. I knew that 0.8.0 would read that as no right, and wrongly took safe for good enough.

**Fix.** The mark is now a leading space, which 0.8.0 passes over in an agent's rights. `watch` needs no mark.

**Tests.** `Restore.KeepsOnlyLimitsAndWritesThemSoThatTheLastReleaseReadsThem`.

**Cost.** After going back, an operator whom `larch rights` had limited to `--backup` must be given that again.
