# A promotion undid a forced election, and doubled an order

**Found by** a tester.

**How it showed.** A standby that was off during a forced election was later promoted on a plain `yes`. It brought back an order that had
been listed and entered again.

**Cause.** The tool looked only for later promotions, though the tiebreaker showed the epoch.

**Fix.** `known_beyond` finds any later epoch or members, for a promotion and for a forced election. Passing them needs a separate word.

**Test.** `Takeover.AStandbyThatMissedAForcedElectionNeedsTheOperatorsWord`, and `SoDoVotersWhoseDisksAreFromBeforeAChangeOfMembers`.
