# An archive that was away took lost writes for a gap

**Found by** a tester of the operator's tools.

**How it showed.** All servers went back to old disks while the archive was stopped, and worked on until they had dropped that part of their log. The archive logged a gap, and `backup --keep 1` deleted the only copy of a lost order.

**Cause.** With no entry left to compare, both went by terms and epochs. A start from old disks makes no epoch, and its terms soon pass the archive's.

**Fix.** Two more witnesses are asked, by the archive and by `--keep` (`lost_writes/witnesses.h`).

1. The servers' changes, which often outlast the log, and have each entry's mark. Their word is exact.
2. Failing that, the cluster's row of the archive's last report, which no time erases. The archive notes each report that was acknowledged, and an older row shows a loss. So that a return doesn't overwrite the row, it reports only within ten seconds of seeing the cluster's log match its own.

| Other ways | Why not |
|---|---|
| Compare the row with the archive's head | A killed archive's head is ahead of its row, by minutes of log if it was catching up. |
| Keep a retired archive's row | It changes the replicated state, and needs a bound of its own. |
| Never go on after a gap that isn't proven | A cluster of the last release can prove none once its changes are gone. |

**Tests.** `AfterAGap.*`, and `test_a_loss_is_not_taken_for_a_gap_once_the_servers_have_dropped_their_log`.

**Cost.** The archive writes one small file twice a second. There is a new request, `log_reported`, which an older leader refuses, and that counts as no sign. `--keep` asks each server for a page of changes for each backup whose entry has left the log. An archive that `--unfollow` has retired now stops if it returns after both the log and the changes are gone, since old disks from before its first report look the same.

**What is left.** Once the changes are gone too, a loss that lies wholly after the last report, about half a second, goes unseen. `--keep` then also has no sign in a folder with no archive, or with one that the cluster has no row for.
