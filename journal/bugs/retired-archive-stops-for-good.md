# A sound archive that was retired stops for good if it returns late

**Still open.**

**Found by** a new tester, in the fix of an archive that took a loss for a gap.

**How it showed.** After `--unfollow`, and once the servers had dropped its log and changes, the archive exited 65. Release 0.10.0 logged a gap and went on.

**Cause.** Nothing is left that could tell that gap from a loss.

**A lead.** Keep a retired archive's last report in the cluster. Until then the refusal stays, since the old bug deleted the only copy of lost writes. A new folder works.

**Test.** None.
