# One replicated group holds the whole tree

**Problem.** The database is 2 TB, and the aim is 800,000 requests/s. Should the tree be split among several Raft groups?

**What I knew.** A server that only echoes, on the 8-core test machines, gave these waits:

| Requests/s | Requests a packet | Servers | p99 ms |
|---|---|---|---|
| 40,000 | 1 | 1 | 7 to 8 |
| 80,000 | 1 | 1 | 84 to 310 |
| 80,000 | 1 | 3 | 8 to 10 |
| 80,000 | 10 | 1 | 4 to 5 |
| 800,000 | 20 | 3 | 4 to 5 |

So packets run out first, at 40,000 to 60,000 a second, and that is cured by sending fewer. About one request in ten writes, which
is 80,000 a second at the aim. ZooKeeper had done 95,000 durable writes a second in one group.

| Option | Gains | Costs |
|---|---|---|
| Split by key range | Writes and packets scale with machines | A save touches a chart, the order file and the queue, so `atomic` needs a commit across groups. So do merges, locks on ancestors, and the order of a session's requests. No action has fewer round trips |
| Split by global | Simpler routing | The same, and the charts are still in one group |
| One group, with reads answered by agents | One log orders everything | One leader bounds the writes, and one disk the size |

**Decision.** One group. I built neither split, so their costs are reasoned, not measured. We split only if writes prove to be the limit.

**Since measured** (bf7e0cd, servers of 4 cores, loopback): one group took 173,000 durable writes a second, and the clinic ran at 900,000
requests/s with a view's p99 of 7 ms, as 97% of reads never left the client. Loopback has no limit on packets, so that settles only the
question of CPU and disk.
