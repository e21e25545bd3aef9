# Two sites served after a last resort in which no word was false

**Found by** a tester.

**How it showed.** The main site was cut off from the standby and the tiebreaker, and an operator who reached all three let it go on alone.
A plain promotion of the standby then served beside it, and one lock had two holders.

**Cause.** Only the leader was told. The tiebreaker went on believing that no site could serve without it.

**Fix.** Before each order to go on alone, every third place that answers withdraws its word. See [takeovers](../takeovers.md).

**Test.** `Takeover.TheLastResortTellsAThirdPlaceThatItsLeaderCannotReach`.
