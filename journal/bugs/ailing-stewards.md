# Stewards that were ailing, but not dead

**Found by** a tester who had not written [stewards](../stewards.md), from their code and by running them with faults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With its syncs stalled, a steward grew by 200 bytes for each node that was written: to 394 MB after two million, against 40 MB as a plain follower. | The bound counted writes, and one write may have 100,000 spans. | Settled writes also have a bound of 128 MiB. | `UnsettledWrites.AStoreThatStandsStillKeepsOnlySoManyBytesOfThem` |
| A write was cleared at once, although a ward could still use its range. | A ward's answer to a recall of all ended its lease on the steward, even if a renewal had passed since. It takes a transfer that is given up while its recall is on a slow link, so only a unit test has shown it. | That answer ends no lease there. | `OneWard.ALateAnswerToARecallOfAllEndsNoLaterLease` |
| While a steward's reads hung, every miss of its agents waited 100 ms. | Each read was tried there first. | While the store is at a read that was given up, the rest go to the leader at once. | `OneWard.OnlyTheFirstReadWaitsForAStalledDisk` |
| A replica whose link was 45 or 200 ms slow made every write in the cluster as late, for as long as that lasted. | Only 250 ms counted as late. | One that answers over 20 ms late for a second is dismissed, unless it or the leader is strained, or no other is prompt. | `Stewards.OneThatIsAlwaysLateLosesItsAgents` |
| A replica that kept freezing got agents back between freezes. | Raft's word of its silence called its agents back, but gave it no rest. | It rests as any dismissed steward does. | `Stewards.OneThatKeepsFreezingGetsNoAgentsBack` |

**Cost.** One silence of 60 ms, without strain, now keeps agents from a follower for 10 s.
