# What grows with time

**Problem.** The leader leases at most 2,097,152 ranges, and nothing took an idle one back. An agent evicts only above 61,440 ranges or 256 MiB, so 35
agents could fill the table. The clinic's peak adds 302 ranges a second, which fills it in about two hours, by extrapolation. Every run of ours had lasted minutes.

The test has 36 agents read 59,000 keys each and fall idle. Then the clinic runs on four fresh agents, at 8,000 requests a second. Single runs, on a busy machine:

| | Local reads | The leader's reads | A view's p99 |
|---|---|---|---|
| Before the table fills | 96% | 1,752 | 5 ms |
| Full, in 0.7.0 | 11% | 66,268 | 478 ms |
| Full, now | 96% | 1,447 | 9 ms |

| Option | Verdict |
|---|---|
| Agents release what they haven't read for a while | They know what is idle. But no period is right for every load, and clients read their copies unseen. |
| The leader asks an agent to shrink by so many | The best choice of victims, but a new message, and a silent agent needs the recall anyway. |
| Recall the oldest range of all | Needs an order across agents, and one scanning agent would push out everybody's dictionaries. |
| **Recall the oldest of the agent that has most** | Chosen. An agent's ranges are in the order of their ids already, and recalls are known to be safe. |

It starts 1/32 short of the limit, which leaves room for the grants of one lease while a silent agent is waited out. It takes 1/32 of that agent's ranges at a time.
A range that is still in use costs one more fetch in each turn of the table. We meant to flag these recalls, so that the agent's policy would not count them
as losses. But a fetch and a recall are exactly what it counts, so the agent is unchanged.

**The same fault, elsewhere.** A transfer makes agents drop every range, and the leader keeps its records, since it is about to leave. If the transfer
failed, those counted against each agent's own limit of 65,536 for the rest of the term. The same rule now applies to that limit.

## The rest

We listed the containers that are members in the server, the agent and the client, and read what removes from those whose keys are not sessions, connections or servers.

| Found | Now |
|---|---|
| The router kept a line for each connection that it had ever sent to a follower | Dropped at the close |
| An idle cluster logs ten ticks a second, and keeps 256 MiB by a count of 64 bytes each | Bounded, but only after about five days, at 4 million entries |
| Revocations and passwords | One for each act of an operator |

Reading can't show an entry that only a rare fault leaves behind, such as a fetch that is never answered. An agent allows 256 of those, and then stops caching.
So each random run of the simulator now ends by demanding that agents have no fetch, request, deposit or turn left, and the leader no held write or read.
It found nothing in 3,000 seeds. With one `clear()` taken out, it failed within 15.

We also ran the clinic on 300 patients for 18 minutes, offered 50,000 requests a second, with `memory` at 32 MiB, beside a client that opened one session after another. These are private memory:

| | |
|---|---|
| The leader | Level at about 325 MB from the 7th minute on |
| A follower | Level at about 210 MB, likewise |
| An agent | Rose with its cache, to 77 MB. With a cache of 2 MiB it stayed at 5 to 7 MB for five minutes. |
| That client | 12 MB throughout, also after 53,000 sessions in another run |

So a slow leak of under a megabyte a minute would have gone unseen. Nothing has been run for days.
