# The record as the unit of caching, and holes

**Problem.** The cache's policy was fitted to our own clinic. Its unit was the first subscript, so records at the second cost 120 times the bytes. And it took a
global for a dictionary only while it was written under about eight times a second. Above that, a view of 300 agents' clinic took 78 ms at the median.

## Finding the record

| Option | Why not, or why |
|---|---|
| A depth for each global, in the configuration | `^PS(55,n)` and `^PS(52,n,1,m)` differ within one global, and a default that is wrong is no fix. |
| Learn it from the names that are locked | Views take no locks, and dictionaries are never locked. |
| The server picks the largest ancestor that fits | It needs no state, but reads 256 KiB for every fill in order to learn that the next ancestor doesn't fit. |
| **The agent remembers each subtree that overflowed a fill** | One oversized fetch for each agent and file. The span that comes back also shows deeper files: whatever encloses all of it overflowed too. |

The accounts moved from the global to the file, so an index and its records no longer share one. The table of accounts *is* the set of files.

## Why a busy dictionary was slow

Our first guess was the count of misses: twenty edits fall between two actions of one agent. That was the smaller part. A write that recalls from 300 agents
waits about 75 ms at the gate, no range is leased over a waiting write, and a fill was *cut back* to one side of it. The hottest piece was then
unleasable nearly half the time, and each of a view's 16 reads of it went to the leader.

So a fill now leaves out only the written keys. The leader needn't unpack and repack the nodes for that, as it did to cut back: the agent ignores what isn't leased.
A hole is simply a stale range, which already existed for failovers, so the list of refreshes with its timers and retries went.

Holes are filled with the next read or lock call, not the next packet. The answer to a recall is itself a packet, so every agent would have held the piece again just in time for the next edit.

## What went

| Rule | Why it could go |
|---|---|
| Learning the ends of long lists (`Reach`, `fill/gaps`, several parts under one lease); last in 17e1983 | It knew lists only at the second subscript. By [its own journal](range-bytes.md) it saved bytes and no wait. |
| Heat, calm and warming | A fill is now charged when it is lost and not when it is made, so what is seldom written never goes into debt. |
| Strikes for each subtree | The file's account covers it. |
| The trusted copy and its audits | It saved one hop between client and agent, of 10 to 20 µs, and hid the hits that the account needs. |
| The mean size of a subtree | An allowance of 250 pieces a second bounds what any wrong guess can fetch. |

The allowance is needed. Without it, on paper, the mix of hot patients feeds itself: a hit on a wide piece earns credit, refills are free, and each write then recalls from every agent.

It was not enough. The first timing of that mix beside 0.5.0 carried 31,000 requests/s within 5 ms, against 280,000. Its sessions scatter as a dictionary's readers do,
so hot patients were leased in wide pieces, and the copy that a first hit earns paid for the next fill. An agent's own writes now spend the allowance, since they are a sample of everybody's.

| The mix with 512 sessions, 2 s, one run each on a busy machine | Fills | Recalls | Requests/s | p99, ms |
|---|---|---|---|---|
| 0.5.0 | 233 | 256 | 141,000 | 10 |
| The allowance alone | 12,104 | 15,261 | 37,000 | 56 |
| No wide fills or early copies for a session that has written the file | 7,114 | 7,511 | 119,000 | 18 |
| **Own writes spend the allowance** | 301 | 1,230 | 132,000 | 12 |

The allowance must not apply to scans, as it first did. A scan by `$ORDER` then fell back to 32 KiB a fetch: 2,415 fills for 2 million siblings, against 431 in 0.5.0.
A walk of 50 million on real machines showed that, by not ending.

## Measurements

300 agents on 30 one-core machines, three four-core servers, 60,000 patients, 80,000 requests/s. One run of 10 s each. A trip took 2.9 to 4.1 ms.

| A view, in trips | p50 | p99 | Fills/s | Recalls/s |
|---|---|---|---|---|
| 0.5.0, quiet dictionary | 1.1 | 5.4 | 1,400 | 590 |
| 0.5.0, 25 edits a second and bursts | 4.9 | 28 | 3,260 | 2,870 |
| Holes, quiet | 1.4 | 5.6 | 1,450 | 650 |
| Holes, quiet, bursts | 1.5 | 6.9 | 1,420 | 660 |
| Holes, 25 edits and bursts | 3.1 | 15 | 5,310 | 4,610 |
| Holes, 25 edits alone, two runs | 2.8 and 3.9 | 17 and 21 | 5,100 | 4,140 |

Holes alone made the reads cheap and the leader's link dear: a set went from 1.3 trips to 1.8 and 2.4. No thread was busy (the core's took 0.6 of a core, much of it spinning). The link was full of recalls and their answers.

## Ending the lease

| Option | Verdict |
|---|---|
| Push the new value with the recall, and keep the lease | Not built. It would save the refills' bytes, but every agent would then be recalled at every edit: 7,500 times a second against 4,100. Packets were the limit. |
| Let the writer wait for each agent's next packet | Not built. A key would be unleasable for up to 500 ms, and about 12 at a time at this rate. On paper that is 1.3 more trips in the mean view. |
| **An idle agent ends its lease at the fourth recall in 400 ms** | Its later recalls travel free with the next renewal. The price is a trip at its next action, which would mostly have gone to the leader anyway. |

It applies only under a packet budget. With it, on three eight-core servers and 3,500,000 patients, one run each:

| A view, in trips | p50 | p99 | Recalls/s that cost packets | A set, p50 |
|---|---|---|---|---|
| Quiet, bursts | 1.15 | 3.9 | 370 | 0.79 |
| 25 edits and bursts | 1.83 | 10.9 | 1,490, against 3,960 before | 0.85 |

These servers were larger than those above, so only the count of recalls compares directly. On these hosts even one bare trip has a p99 of three times its median.

## The slowest views

The p99 still missed, so we counted each view's round trips to the leader, and why each was made. Times on one shared machine were noise, so this is the simulator, with a story that we didn't keep:
300 agents, a budget of 20,000, the clinic's arrivals, bursts and dictionary, 25 hot edits a second, shorter saves, and a leader's link that takes 22 µs a packet. A round trip is about 2.5 ms.

| Why a view went to the leader, in 100 that went at all | Before | After |
|---|---|---|
| Its chart: not held, or held under a lapsed lease | 102 | 100 |
| A hole | 20 | 1.6 |
| A key that was being written | 2.4 | 2.4 |
| The dictionary, because the agent had ended its lease in the middle of the view | 1.1 | 0.1 |
| A part of the dictionary that it had never held | 0.5 | 0.4 |

So our guess was mostly right: an agent heard of its holes only with the first answer. Two causes were new. An agent that awaited a read counted as idle, and the recalls that came with a renewal
already made it pestered, so the next recall ended its lease. That feeds on itself: on the modelled link, overloaded, it caused two in five of the worst views' round trips.
And about one refill in ten of the hottest piece is recalled within 20 ms by chance, which we took for a counter.

| Each row adds to the one above | Views with 2 or more round trips | 3 or more | p90 | p99 | The leader's packets/s |
|---|---|---|---|---|---|
| Before | 24% | 2.2% | 5.8 ms | 10.8 ms | 13,570 |
| The leader fills the holes that it tells of | 8.8% | 1.0% | 4.8 | 9.2 | 13,300 |
| No lease ends while a read is awaited | 6.5% | 0.7% | 4.1 | 8.4 | 13,270 |
| A piece is given up at its second short lease, not its first | 3.9% | 0.4% | 3.7 | 8.0 | 13,350 |
| All three, with one edit a second | 1.4% | 0.2% | 3.2 | 5.3 | 11,650 |

Each is the mean of two or three seeds of 16 s, and the last is one. Fills went from 11.2 to 11.6 MB/s. The leader keeps only the spans of the lapsed recalls, and reads them in the job of the agent's next read,
so they can't arrive after its answer. They are leased by the same code as any fill, and the policy stays with the agent, which releases what it doesn't want. Agents behind a follower get none, since their reads are there to spare the leader.

On real machines, with 297 agents on 33 of them, in two alternating runs of 20 s each:

| A view, in trips | p50 | p99 | Fills/s | The leader's packets/s, outgoing |
|---|---|---|---|---|
| Before | 2.5 and 2.3 | 13.9 and 9.8 | 4,950 | 16,400 to 16,700 |
| After | 2.2 and 1.8 | 8.6 and 7.1 | 5,730 | The same |
| After, quiet, with bursts; one run | 1.5 | 4.8 | | |

The first run's hosts were disturbed. Fills went from 21 to 22.4 MB/s. A burst is far over the budget there, so each round trip in one also queues at the leader.

| Option | Why not |
|---|---|
| Keep the lease for 10 ms after each answer too | 17% more recalls cost packets. Writes then waited longer at the gate, and twice as many views met one. |
| Recall from 16 agents at once, not 64 | The p99 stayed, and an edit took twice as long. |
| Recall from all at once | The p99 rose to 10.5 ms, since every call waits behind the recalls. |
| Send the written value and not the piece | Not built. It would save most of the bytes, but the leader would have to track each write to a piece that it has already recalled. |

What remains is mostly a read of the very key that is being written. No lease may cover that, so with over one view in a hundred meeting one, the p99 stays at two round trips.
