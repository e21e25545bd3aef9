# With the standby dead, a reboot of the tiebreaker stopped three sound voters

**Found by** a tester.

**How it showed.** No save was answered until an operator used the last resort.

**Cause.** Only the standby could give the lease that vouching for the tiebreaker needs.

**Fix.** From format 9 a standby that is silent for 30 s leaves the grantors, once the tiebreaker has stored that. Only the last
resort then promotes it. That reverses [an earlier choice](../tiebreaker.md), since such a standby is far behind anyway. So that
the old site can't start alone after that last resort, a restarted site always needs one answer from another place.

**Test.** `Serving.AStandbyThatIsLongSilentIsNotNeededAndTakesTheLastResort`, and `AfterThatLastResortTheOldSiteDoesNotStartAlone`.
