# `promote` says that the servers will finish by themselves, and they may not (open)

**Found by** the fourth tester of the fixes to sites.

**How it showed.** The command was interrupted, and one heir stood still for 6 s at the end of the wait. Both stayed
fenced.

**Cause.** [The order now lapses](called-off-promotion-finishes.md), and only a running command gives it again.

**Fix.** None: the words should change. The manual already says to run an interrupted command again.

**Tests.** None.

**Cost.** None.
