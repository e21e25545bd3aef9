# Handing over a hot lock

**Problem.** The goal is twice the best peer's hand-overs a second, with a read and a write inside. PostgreSQL's advisory locks live in one
machine's memory, so its hand-over has one commit, the write. In 0.2.0 ours had a read and two commits, since the unlock and the next grant
must survive a failover. The clinic's header lock has the same shape, and at scale it sets the p99 of a save.

**A wrong picture.** One run of the comparison had PostgreSQL at 479 a second, and I took the gap for a fifth. In eleven more on calm hosts it made
633 to 893. So 0.2.0 was level with it at best, and nothing short of one commit would do.

| Step | Commit | Hand-overs/s, median of each run | PostgreSQL in those runs |
|---|---|---|---|
| 0.2.0 | 5241b76 | 705, 753, and 581 on a busy host | 676, 881, 627 |
| The value travels with the lock | 94aa40d | 907, 921, 958 | 671, 704, 773 |
| The next holder is told early | 1a2c1e2 | 1,307, 1,299, 1,329 | 633, 799, 806 |
| The one after that is woken ahead | 11bba37 | 1,547, 1,545, 1,630 | The host was too busy in its turns |
| The log's writer polls for the disk | fbbfa44 | 1,904, 2,151, and 133 on a very busy host | 849, 893, 352 |

These are from `bench/compare.py`, on several machines. Neighbouring rows mostly ran in turn.

## The value travels with the lock

Locks are advisory, so a value that came with a grant would be stale if anybody wrote without the lock. It has to be a leased range. But then
each holder's write recalls the last holder's lease, which costs the round trip that was saved. So the range is only borrowed: it goes back with the
first write. And it must not be fetched while an earlier holder has yet to write, so the leader keeps the request until that holder's unlock arrives.

| One busy machine, medians of seven in turn | Hand-overs/s |
|---|---|
| 0.2.0 | 978 |
| With the value | 1,005 |
| With the value, and a lock call that must wait shares the next entry | 1,201 |

The read fell from 200 to 27 µs, and alone that gained nothing: the set then waited for the sync of the last holder's next lock call. I had tried
sharing that entry alone before, and it had lost (532 against 612). Each change hid the other.

## Telling the next holder early

I first turned this down, for three reasons. Each had an answer.

| Objection | Answer |
|---|---|
| After a failover the wait could time out, though its client was told that it had the lock. So it would serve only calls with no timeout. | A new term stops the timeout of everyone who might have been told. A client that repeats its call proves that it wasn't. Clients needed no change. |
| The fencing number would be in no log | A new term skips 2^24 numbers. That changes how entries apply, so it is format 2, taken up once every member knows it. |
| The leader can't know what the entries ahead will do, unless the cluster is idle | It needn't. Nobody can pass the first waiter, so only a cancel, a timeout or an expiry matters, and it can see those coming. For the fencing number a bound is enough. |

Two other ways were not built. A grant committed in the memory of all servers would be taken back by a power cut everywhere. And having the
new holder's first write carry the old one's unlock would spare it a stall if both the leader and the old holder died, but needs new clients.

**What I had missed.** The proof needs a told client never to repeat its call, and an independent review found a way. An agent that froze after greeting
a client, but before registering it, could pass an old copy to a later leader (4e014e2). The review also made the simulator check fencing numbers and
told grants. In 100,000 seeds a new leader's log lacked a told grant 13,363 times, and every one stood.

**A failure that was the test's.** Five seeds in 10,000 failed at first, since the checker took a grant to see every write before it in the log,
even a stranger's unacknowledged one. A review replaced that rule, for early grants only, with what the promises say.

## Waking

With one commit, a hand-over still took 765 µs against a lone set's 440. Timers in the benchmark showed where: 225 µs from the unlock to the
grant, 17 for the read and 510 for the set.

| Scratch switches, nine runs each | Unlock to grant, µs | Hand-overs/s, three medians |
|---|---|---|
| Waiters sleep | 185 to 247 | 1,242, 1,402, 1,177 |
| The leader wakes the next in line at the grant before its own | 121 to 199 | 1,467, 1,480, 1,422 |
| **It does so when that holder's write arrives** | 86 to 111 | 1,604, 1,572, 1,511 |
| Every waiter spins for 10 ms (six runs, another machine) | 98 to 128 | 1,379, 1,633, 1,429 |

Spinning would burn two cores for each waiter. The message is sent only while turns take under 1 ms, so it costs nothing across a slow network.

## Polling for the disk

A commit sleeps twice, for the write and for the sync, and each wake-up takes about 40 µs on these machines.

| The same runs | Lone sets/s | Hand-overs/s |
|---|---|---|
| `pwrite`, `fdatasync` | 2,398, 2,413, 2,258 | 1,604, 1,572, 1,511 |
| A polled write, then `fdatasync` | 2,488, 2,342, 2,432 | 1,622, 1,671, 1,553 |
| One polled write with `RWF_DSYNC` | 2,832, 3,017, 2,547 | 1,730, 1,777, 1,636 |
| **A polled write, then a polled `fdatasync`** | 2,950, 2,628, 2,730 | 1,676, 1,821, 1,622 |

The last two tie, and the chosen one is the same two steps as before, which the fault tests can fail one by one. I had twice refused this for the sake of
those tests, whose libraries stood in for `pwrite` and `fdatasync`. They now stand in for `io_submit` too. Servers that may not spin keep the plain calls,
so both sides are in `storage/files/sync_writer.cpp`.

A program that needs numbers faster still should use `increment`, which has no queue.

## Two cuts that I took back

[Rousing](cutting-mechanisms.md#rousing-the-next-waiter-cut-b766610) and [polling for the disk](storage-cuts.md) were both cut for 0.6.0, each as too small to keep. Together they cost a quarter of the hand-overs, and the row fell from twice PostgreSQL to 1.6 times.
The trial that condemned polling had three noisy runs of a lone set, which showed no gain. [Interleaved trials](hot-records.md) show a fifth. A trace of one hand-over also had up to four wake-ups in a row between the grant and the holder's first write.

| Loopback, 8 sessions; three sets of trials | Hand-overs/s | Lone sets/s | The clinic at 600,000/s: p99 ms | Its leader's CPU, as a share of 0.5.0's |
|---|---|---|---|---|
| 0.5.0 | 1,800, 1,830, 1,710 | 3,120, 2,980, 2,540 | 2.4, 2.4, 2.8 | 1 |
| Neither | 1,400, 1,310, 1,360 | 2,410, 2,400, 2,230 | 2.8, 2.6, 3.0 | 0.87 to 0.92 |
| Polling alone (ca25a49) | 1,540, 1,410, 1,460 | 2,980, 2,960, 2,550 | 3.3, 2.2, 3.4 | 0.96 to 1.01 |
| Waking alone (a40b8b8) | 1,650, 1,580, 1,520 | 2,190, 2,500, 2,210 | | |
| **Both** | 1,820, 1,710, 1,770 | 2,990, 2,770, 2,640 | 2.6, 2.2, 3.6 | 0.96 to 1.00 |

Both came back in other forms. The log polls only while no batches queue up, since a busy server needs the core more. The waking is a message of its own, `Soon`, and no longer a false refusal.
It is never sent under a packet budget. An agent also wakes a client whose reply lacks only one receipt, or only what its grant brings, and a loop learns how long to spin for each kind of message. Those parts were not timed apart.
