# A nearly full tiebreaker made the leader give up the second site

**Found by** a tester.

**How it showed.** With 3 + 2 voters and the second site cut off, the leader made replicas of it after 30 s, with no
operator. A write was then at one site only, and was lost with it.

**Cause.** A tiebreaker counted as an arbiter whose log had filled its disk, though it keeps no log.

**Fix.** The leader heeds only an arbiter's word of that.

**Test.** `Takeover.AFullTiebreakerIsNoReasonToGoOnAlone`.
