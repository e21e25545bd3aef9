# Restarted voters wait for an operator though every server answers

**Found by** the simulator, with seed 714 at ba52de60.

**How it showed.** After everything had healed, nobody was elected. The voters said that they couldn't ask the standby whether it had been promoted. Two of its three replicas had doubtful disks.

**Cause.** A doubtful disk may have forgotten a promotion, so the voters wait for `larch site resume`. The simulated operator never gives it.

**Fix.** None. The seed passes now only because a later change shifted its run, so another seed can meet it. Either the simulated operator should resume, which needs a second reader, or the one sound replica's word should do.

**Tests.** None.

**Cost.** None.

Seed 4024 also stalled, both with and without the fixes to sites: an arbiter led, and no store reached its log. Nobody has looked into that.
