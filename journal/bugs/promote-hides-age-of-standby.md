# `promote` stopped saying how old the standby's log is

**Found by** a tester of the fixes to moving in and backups.

**How it showed.** The line with the time was gone, so a standby that was a day behind looked current.

**Cause.** The command read the log to date it. Since [K14's fix](k14-cut-off-server-trusts-old-rights.md), a server
without a leader refuses that.

**Fix.** A new verb, `log_date`, gives only the time, and needs no leader.

**Tests.** `test_a_site_that_was_cut_off_and_then_lost*` already demanded that line.

**Cost.** Heirs that run 0.8.0 give no date.
