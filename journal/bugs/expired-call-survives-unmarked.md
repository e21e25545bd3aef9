# A call that was told `expired` survived a promotion, and its re-entry was listed unmarked

**Open.** **Found by** the tester of [the fix for retries](deposit-doubles-listed-transaction.md). 0.8.0 has it too.

**How it showed.** In 3 + 2, an agent on the second site's side of a split deposited an increment. The main site went on alone and expired the session, so the clerk entered the dose again. After a promotion the deposit had applied, and the list named the second entry with no `CHECK`.

**Cause.** A list is made of what the old site did, and that never carried out the call. The re-entry is in another session.

**Fix.** None was tried, for want of time. The list could name each session that has unconfirmed successes in the new history beyond its last call in the old one, but the kept changes don't say where a session ended.

**Test.** `LastCopy.ACallWhoseSessionExpiredIsNamedIfItsDepositSucceedsAtThePromotedSite`, as a known issue.
