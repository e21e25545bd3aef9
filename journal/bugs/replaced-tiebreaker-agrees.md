# A tiebreaker that had been replaced agreed to a promotion

**Found by** a tester.

**How it showed.** Only standby server 4 had stored the replacement, and then it lost its disk. The old tiebreaker and the standby were
promoted beside the main site and its new one.

**Cause.** An emptied heir counted as a witness of the grantors, and the tiebreaker's own removal was ignored.

**Fix.** Most of the site must have their own disks, and a removed tiebreaker agrees to nothing. Otherwise it takes the last resort.

**Test.** `Takeover.AnEmptiedHeirIsNoWitnessForAReplacedTiebreaker`, and `TwoOfThree.ARemovedTiebreakerAgreesToNothing`.
