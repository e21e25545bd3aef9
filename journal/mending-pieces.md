# Send the writes, in place of a refill

**Problem.** C++, Python and OMI still lease what they read. Each edit of a dictionary recalled a piece of about 3 KB from most agents, and each then had the leader read, pack and send it again.
With 300 agents and 50 hot edits a second, three of the leader's five reads were such refills.

| Option | Why not, or why |
|---|---|
| Tell the agent to block the keys, keep the range leased, and send the result later | The leader's directory, its invariant and the agent all need a third state. Every edit would then wait for every agent, even an idle one. Not built. |
| The agent asks for the writes since its recall | The leader would search all recent writes for each request. Not built. |
| Push the writes as soon as they apply | A third packet for each agent and edit, and the piece is leased again just in time for the next edit. Not built. |
| **A recall stays a recall. The leader keeps the writes since, and sends them with its next answer or at the agent's next lock call** | The leases' invariant is untouched, since a mended piece is granted like any fill. It replaces the refills that the leader made for lapsed agents. |

The writes are results, as in news, so it does no harm to replay one that the piece already has. The piece must lack none from before the recall, though.
An agent's own reply could come just behind the recall, so the agent gives up a hole that its own write meets.
A hole is forgotten after 4 KB of writes, or at a merge or a large value. The next miss then fetches it. An agent of 0.9.0 releases each mend, and fetches as before.

## What it gains

54a438bb and 58c3b3ea, which differ only in this, ran alternately on a quiet 32-core machine.

```sh
bench/leader.py --agents N --warm-up 5 --seconds 4 --count reads recalls fills -- \
  'clinic --rate 500000 --patients 20000 --think 0.1 --defer-writes --dictionary-edits 50 --hot-edits'
```

| | Refills | Mends |
|---|---:|---:|
| 300 agents: a view's p50, ms | 7.6, 16.8, 7.5 | 6.8, 4.6, 2.6 |
| Its p99 | 32, 71, 33 | 28, 21, 14 |
| A save's p99 | 42, 71, 43 | 40, 30, 23 |
| The leader's reads in a run, thousands | 170, 173, 167 | 67, 66, 63 |
| Its reading threads, cores | 2.4, 2.5, 2.4 | 1.2, 1.1, 1.0 |
| Recalls, thousands | 137, 133, 134 | 132, 133, 130 |
| 8 agents: a view's p99, ms | 5.6, 5.4, 4.1 | 6.2, 5.6, 5.9 |
| 300 agents against 8 | 5.7, 13, 7.9 | 4.6, 3.8, 2.4 |

**The goal of 3 times is met in one run of three.** The recalls remain: two packets for each agent and edit. Only reading without a lease removes them.
With 8 agents the p99 was 0.2 to 1.8 ms worse in each pair, and we have not established why. That also flatters the ratio.
