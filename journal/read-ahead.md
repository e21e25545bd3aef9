# How much to read ahead, and when to stop leasing

**Problem.** A fill saves round trips only if it is read before it is recalled. Too little leaves a view with
several trips; too much loads the leader and makes writers wait for recalls.

The machine was too busy for waits to mean much: seven runs of one unchanged build gave view p99s from 8 to 32 ms.
So the clinic's choices were judged by counting. Commit 00ee8b9 has the switches and the counter. The first table
was taken without f36ac02, which concerns only pipelined reads.

## Reading ahead

`larch bench clinic --rate 40000 --seconds 12 --sessions 1000`, eight cold agents 2 ms from the servers, one run
each. About 3,800 readings of a chart were counted in each, from 5 s after the start.

| Choice | Readings with two or more trips | Bytes fetched, MB | Reads answered by agents |
|---|---|---|---|
| **As built** | 0.3% | 36 | 6,613 |
| 2 KiB of a chart, not 256 | 41.9% | 17 | 8,047 |
| 16 KiB of a chart | 8.3% | 33 | 7,602 |
| The dictionary by subtrees, never widened | 10.2% | 37 | 7,310 |
| A wide fill as one range, not pieces | 0.8% | 56 | 7,070 |
| A recalled piece left until it is missed | 1.7% | 43 | 8,022 |
| No copy with the first answer | 0.1% | 41 | 12,015 |
| Every miss filled | 0.1% | 43 | 7,528 |

A p99 of one trip needs the first column under 1%, which takes the whole chart, widening and refreshing together.
Copying at once saves an exchange with the agent in most actions.

## When to stop

`larch bench mix --sessions 256 --seconds 4`, eight agents, no added delay, three interleaved runs, load average 60:

| Choice | Requests/s, thousands | Bytes fetched, MB |
|---|---|---|
| Every miss filled | 48, 39, 37 | 966, 773, 785 |
| **An account for each global** | 117, 130, 95 | 22, 26, 21 |
| No cache | 127, 114, 124 | 0 |

The medians put the cache's cost at 6% where it can't help, but the runs differ by more than that. A profile gave
its bookkeeping 18% of an agent's time, and agents used about a fifth of all the CPU. Afterwards the probes, which
were most of the remaining fills, were made four times rarer.

## With the lock

An open was three round trips: two for the lock's commit, and one for the chart. Since 31d11c0 the agent asks for the chart in the lock
call's packet, and it arrives first.

| 2 ms apart, 20,000 requests/s, 40,000 patients | Open p50, ms | p99 |
|---|---|---|
| The chart after the lock | 8.3 | 13.1 |
| The chart with the lock | 5.6 | 8.1 |

Each row is the best of three runs, as other work disturbed the rest; the lock call alone took 5.2 ms in both. The leader could attach
the range to the grant instead, but that needs a new message, and its read would start only after the commit.

Fetching for every lock would hurt a counter's lock: each holder's write would first recall the next waiter's range. So it happens only in a
global whose locks are followed by reads of more than one key.

## Wrong guesses

- **Small subtrees mark a dictionary.** Most charts are small too. On a quiet agent the charts' global was fetched
  128 KiB at a time: a mean fill of 15 KB, against 5 KB now. What marks a dictionary is that one action misses
  several of its subtrees.
- **A wide range can be one lease.** With 300 agents on real machines the leader sent 60 MB/s of fills, since each
  change to the dictionary made every agent fetch 128 KiB again. Hence the pieces (bb5c60c).
- **Every fill should pay back soon.** Random gets over a read-only global ran into debt after 160 fills, and never
  warmed. Fills of a seldom written global are now free while the cache has room.
- **A miss is a read.** A pipelined program misses once a batch, so its dictionary never looked like one, and 13%
  of readings took two trips. Counting the subtrees that a batch names left 1 in 3,896.

Concurrent misses of one range aren't made to wait for a single fill. Only the first asks for the range, and the
others are forwarded plainly, which takes them no longer than waiting would.
