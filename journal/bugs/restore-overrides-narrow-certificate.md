# After a restore, withdrawn rights overrode a new, narrow certificate

**Found by** the tester of the manual's warnings.

**How it showed.** An agent had every right for a while. A restore to that moment gave them to its new certificate, which was made with `--read ^DRUG`.

**Cause.** A row of rights replaces those of every certificate with its name, and a restore kept the rows as they were.

**Fix.** A restore marks each row as "at most", and drops those that set no limit. Such a row gives a certificate what both permit. The restore lists them.

**Tests.** `test_rights_from_before_a_restore_only_narrow_a_new_certificate` and `Rights.ThatAreCommonPermitWhatBothDo`.

**Cost.** Rights that had been widened must be given again. The first mark [broke the way back](going-back-denies-restored-rights.md).
