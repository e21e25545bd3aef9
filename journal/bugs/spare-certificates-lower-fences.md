# Fencing numbers fall at a second restore, if the first used spare certificates

**Found by** the tester of the fixes to restores.

**How it showed.** Certificates were made in advance. Later the cluster was promoted, backed up, and restored with them. A second restore, with fresh certificates and right clocks, gave lower fencing numbers and session ids than the first.

**Cause.** The backup's numbers were beyond the certificates' date, so `skip_lost_numbers` added 2^40, which is 4.5 hours' worth. In format 6, [the restore's extra epoch](second-restore-repeats-fences.md) adds as much again. A second restore within that time goes by its date alone.

**Not tried,** for lack of time. `restore` could refuse certificates that are older than the backup's last epoch.

**Test.** `Restore.KnownIssueNumbersRiseAfterARestoreWithSpareCertificates`.

**Closed in 0.10.0,** by [one rule for clocks](../clock-steps.md).
