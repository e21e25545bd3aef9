# Promoted voters of 0.9.0 gave up everything since their last flush

**Found by** a tester.

**How it showed.** Voters that had last run 0.9.0 booted into the new release, and were promoted. All 200 orders on their disks were cut off.

**Cause.** 0.9.0 stored no commit on a voter, so after a reboot the store's flush was the last one known.

**Fix.** Before format 8, a winner whose stored commit is older than its members keeps its whole log, as 0.9.0 did. A forced
election does too. A fence no longer makes such a server store the flush as its commit.

**Test.** `Takeover.VotersThatStoredNoCommitKeepTheirLog`.
