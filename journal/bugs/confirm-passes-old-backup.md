# A confirmation passed an old backup that was running

**Found by** the tester of the operator's tools.

**How it showed.** With 0.8.0's `larch backup` copying from a follower, `larch upgrade --confirm` succeeded. The manual says that it is refused.

**Cause.** Only the leader's guests counted as obstacles, and a backup prefers a follower.

**Fix.** Each server names the old tools that copy from it. The command lists them all, and refuses.

**Tests.** `test_an_old_backup_from_a_follower_holds_up_the_confirmation`.

**Cost.** None.
