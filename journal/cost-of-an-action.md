# What a hospital action costs the leader

**Problem.** A large site makes 8,000 actions a second, so the core thread has 124 µs for each, and should take under 60.
It took about 700. **The goal is missed:** it now takes 335, at the rates that we could reach, and the rest is flat. [A later redesign](one-memory-of-writes.md) goes on from here, and [the last section](#the-roofline-of-0100) has the figures of the release.

**Method.** The mix of `bench/m_hospital.py` with short pauses: 160 terminals, 8 agents, 5,000 patients, 2 ms links. `$HOROLOG`
was replaced by a constant, so that the older code could carry a load too. Figures are µs of user time an action, without spinning,
from `perf record -g -e cpu-clock:u` on the leader. That must run outside the benchmark's user namespace. No machine had instruction counters.

The next two tables are medians of three alternate runs of 71f6df1d and 2ba73146, on a 32-core EPYC that ran nothing else. Offered
2,500 actions a second, they carried 703 to 837, and 1,070 to 1,435. Work on the agent, fills and claims also lies between the two.

## The roofline

An action makes 1.5 commits, a quarter of them refused, 0.4 claims and 3.5 reads. A commit has 19 updates, 4 guesses and 235
spans that it read, in 3.7 KB. Its proof was 4.9 KB more, which a commit with a deadline no longer has.

| Core thread | Before | After | What is left |
|---|--:|--:|---|
| Checking reads | 159 | 24 | A cache miss for each subtree of a written global |
| Unpacking them | 51 | 0 | It is the carriers' now |
| Claims | 152 | 63 | Filing spans, and looks at full lines |
| Logging | 71 | 52 | Each write's span is filed in three places |
| Leases and reads | 81 | 84 | Stewards take this away |
| Escrow | 39 | 11 | It gave 1.03 receipts an action, and now 0.14 to 0.4 |
| Raft | 31 | 26 | By the entry, so it should fall as entries grow |
| Queues, polls, applied writes, sockets, the heap | 112 | 75 | |
| **All** | **696** (677 to 732) | **335** (329 to 347) | |

With the kernel and spinning it took 1,022 to 1,166, and now 564 to 818. On separate machines, at 1,300 actions a second and before the
unpacking had moved, it took about 480 with the kernel. A tenth was to wake readers and scouts, and a twentieth the carriers.

| Other threads | Before | After | At 8,000 a second |
|---|--:|--:|---|
| Applier | 125 | 93 | **0.75 of its core** |
| Store's writer | 69 | 76 | 0.6 of its core |
| Agents' carriers | 209 | 199 | 1.6 cores of 8 |
| Scouts | 50 | 43 | |
| Readers | 791 | 680 | **5 cores.** Most is the seeks of fills. |

So by these figures one core thread carries at most 3,000 actions a second. No part is over a quarter, and small changes won't
gain a factor of six. Claims, leases and the gate would each need a thread, or an action would need fewer of them.

## Each change

These are single runs with 120 terminals, on a machine with a load of 25 to 60. There a part that nobody changed varied by a third.

| Change | Its gain |
|---|---|
| A span hashes only the bytes in which it differs from the last. A chain's head has its date. A commit that no logged write comes near skips the window of applied writes. | Checking 104 → 11 |
| Reads unpack into one buffer | 34 → 17 |
| Carriers do that, and decode what followers relay | 17 → 2. Relayed messages were not measured. |
| The span index compares 16 bytes as numbers | In a loop over made-up claims: searching 9.4 → 4.6 a claim, filing 28.5 → 23.4 |
| A claim's walk through values is one span | The task manager's claims had up to 256 spans, and were most of all that was filed. Not timed. |
| One queue holds a request while it is warmed and scouted, and one errand does both, with no copy | One hop between threads in place of two, for the 44% of commits that guess about a range |
| While no read reaches the disk, a long list is sampled | A re-index's warmers: 39 → 6 and 10 a record |
| A commit's reads don't make it a large write | The mean commit was over the 8 KB at which it took turns. Not timed. |
| Uncommitted values are found through the history | No copy of each write, which took 6. It also removes two cliffs, below. |
| Escrow counts a commit by its spans, since a keeper files them all | By arithmetic it closes near 1,400 such commits a second, and not 20,000. Not timed. |

**Two cliffs, found by reading.** No turn began on uncommitted values while over 2,048 updates were unapplied, which is 9 ms of a
large site's writes. And one failed guess anywhere did the same to every file, for a commit's time. A failure now casts
doubt only on what it wrote. In the simulator, beside such failures, a busy node has 450 turns a second, and 238 with the old rule.
`Overlaps::doubt_all` is still global.

## A commit beyond its hops

Timestamps in the servers and the agent, for the mix at 40 actions a second with escrow closed. Medians of 315 commits, in µs:

| Four hops, beyond 1 ms each | To the log | Follower, around its sync | Its sync | To the applier and back | Applying | A scout, if any |
|--:|--:|--:|--:|--:|--:|--:|
| 770 | 160 | 100 | 920 | 160 | 190 | 310 |

So the 0.9 ms is many small steps on cold caches, and **we did not remove it.** Applying included the seeks of a small batch's
kills, which the store's writer now makes after the reply. That was not timed. To scout during the commit would save the
last column, but one session's tombstones could then stop the applier. And a database that is larger than memory pays that
hop anyway, to be warmed.

## What failed

- **One descent of the index for a whole list of spans** (8a29fafe, reverted). It took 4.3 µs a claim against 4.6, and
  a single span's search 7.8. Filing costs five times as much as searching, which I should have measured first.
- **I took claims for large.** Their mean is 49 spans, but their median 7.
- **Warmers are no cheaper once reads reach the disk:** 98 a record against 75, where the store's writer takes 20. Each touch opens its own
  cursor. One cursor for a run of touches would be cheaper, but a clerk's cold key would wait for that run.

## Next

- A lobby is looked at whenever any claim leaves any line, which took 7% at saturation. Only its own line matters.
- A run could send one span for each cached piece that has never been recalled. Most of the 235 lie in dictionaries.
- The history, the window of logged writes and escrow's accesses each file the same spans. One could serve all three.

## The roofline of 0.10.0

Medians of [three runs](the-core-thread-again.md) of cc713676, at 1,830 actions a second from 20 agents, in µs with the kernel. Later work on claims is not in them.

| Core thread | An action | At a higher rate |
|---|--:|---|
| Claims | 78 | Grows with the lines at busy headers |
| News and fills | 68 | Followers take most of it from a strained leader. Each further holder of a written range adds 0.05. |
| Taking in, checking and logging commits | 66 | Stays. Most is misses on memory that a carrier wrote. |
| Waking threads, Raft, polls and sockets | 76 | By the turn, so it should fall |
| The heap | 20 | Stays |
| Pollers' leases, and the answers to claims | 16 | Stays |

So this thread is full at about 3,100 actions a second. If news went to followers and turns cost nothing, 180 µs would remain, which is 5,500.
**Claims and the commit's path alone are over the goal's 124.** Either claims need a thread of their own, or a save must claim less often.

Other threads were measured with their spinning, and only before those changes. The applier took 90, which is 0.7 of its core at the goal. Readers took 460 and
the agents' carriers 430, which is seven cores between them. So a leader of eight cores can't also serve the reads. The same applier runs on every follower.
