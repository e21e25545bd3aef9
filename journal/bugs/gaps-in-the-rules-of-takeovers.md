# The new rules of takeovers had four gaps

**Found by** the tester of [those fixes](../takeovers.md).

| How it showed | Cause | Fix |
|---|---|---|
| Two sites served, after a last resort during which the tiebreaker missed one survey. | It was neither named as off nor told. | The plan names whom to tell. |
| A site stopped seconds after its last resort had succeeded. | The tiebreaker withdrew, and the leader skipped the order, since it still had that server's last lease. | The leader always drops its grantors, and the command waits for that. |
| `promote` said that no write would be lost, and an heir of 0.10.0 cut its log. | That release takes no proof. | There is no proof unless every heir would heed it. |
| The tool of 0.10.0 let two sites serve in a confirmed cluster. | Only the new tool tells the third place. | Servers refuse a takeover by a tool that can't read their format. |

**Tests.** `TwoOfThree.TheLastResortTellsATiebreakerThatAnsweredOnlyAtFirst`, `Takeover.TheLastResortIsCarriedOutEvenWithinALease`
and `TwoOfThree.AChangeOfMembersThatWasUndoneLeavesNoProof`. The last gap has none in the suite.
