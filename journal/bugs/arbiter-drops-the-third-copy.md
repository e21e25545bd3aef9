# Five votes with an arbiter did not outlast the loss of two disks

**Found by** the simulator, with seed 4024 at 8f404a19.

**How it showed.** Two of four voters lagged, and the other two lost their disks. The arbiter led for ever, since no
store reached its log. So acknowledged writes were lost, though fewer than half of the disks were.

**Cause.** An arbiter that was short of room dropped whatever two stores had. Among five votes, it was the third copy.

**Fix.** It drops only what more stores have than may be lost at once. At its bound, the leader makes the silent voters
replicas, as it does for a lost site, so the layout says what is left.

**Tests.** `Sites.FiveVotesWithAnArbiterOutlastTheLossOfTwoDisks`.

**Cost.** With only two stores of five votes current, an arbiter keeps up to 4 GiB of log in place of 1, and the silent
voters then lose their votes until an operator gives them back. A tester measured the rest: on an arbiter's full disk,
the database can't grow for the 18 s until then. [One layout](arbiters-fill-after-one-loss.md) at first
got no such relief.
