# Stewards that were ailing, but not dead

**Found by** a tester who had not written [stewards](../stewards.md), from their code and by running them with faults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With its syncs stalled, a steward grew by 200 bytes for each node that was written: to 394 MB after two million, against 40 MB as a plain follower. | The bound counted writes, and one write may have 100,000 spans. | Settled writes also have a bound of 128 MiB. | `UnsettledWrites.AStoreThatStandsStillKeepsOnlySoManyBytesOfThem` |
| A write was cleared at once, although a ward could still use its range. | A ward's answer to a recall of all ended its lease on the steward, even if a renewal had passed since. It takes a transfer that is given up while its recall is on a slow link, so only a unit test has shown it. | That answer ends no lease there. | `OneWard.ALateAnswerToARecallOfAllEndsNoLaterLease` |
| While a steward's reads hung, every miss of its agents waited 100 ms. | Each read was tried there first. | While the store is at a read that was given up, the rest go to the leader at once. | `OneWard.OnlyTheFirstReadWaitsForAStalledDisk` |
| A replica whose link was 45 or 200 ms slow made every write in the cluster as late, for as long as that lasted. | Only 250 ms counted as late. | One that answers over 20 ms late for a second is dismissed, unless it or the leader is strained, or no other is prompt. | `Stewards.OneThatIsAlwaysLateLosesItsAgents` |

**Left as it is.** A steward that keeps freezing for under 250 ms can get agents back between freezes, and then stalls writes for up to about 140 ms in each.
"Bound what an ailing steward can cost" rested it for 10 s after one silence of 60 ms. That was taken out again, with its test: on a busy machine, a run of 100 agents then lost every steward that it appointed.
Ten seconds without a steward would cost a strained cluster more than the stalls do. To rest it only at its second silence is untried.
