# Fast walks that others don't feel

**Problem.** A backward walk did 0.79 to 1.13 million keys/s on a busy machine, against an aim of a million. A profile showed the reading
thread busy for only about half the time, with no hot spot. A walker needs a page's last key to ask for the next, so the store and the
network took turns.

**Reading ahead.** The server now reads a view's next page as soon as it has sent one. On 11 or 12 shared cores, forward went from 1.08 to
1.87 million keys/s and backward from 0.79 to 1.52; the memtable changed between those runs too. Larger pages would not overlap anything.

**That made bystanders slower.** At `9670dd7`, on an idle 32-core machine, the clinic's p99 went from 1.3 ms to as much as 5.2 beside a walk. We
guessed at compaction, and at the pages' passage through the core thread. A trial (`d88e86d`) changed one thing at a time,
twice each, on 6.5 million nodes. The quiet p99 was 1.1 to 1.6 ms.

| Walking threads | Million keys/s | Clinic's p99, ms |
|---|---|---|
| As they were | 1.71, 1.66 | 3.1, 2.6 |
| Pages of 2,048 nodes | 1.47, 1.59 | 2.2, 1.9 |
| `SCHED_IDLE` | 1.32, 1.27 | 1.8, 1.5 |
| On cores of their own, with compaction and the walker | 2.18, 2.04 | 1.9, 1.9 |

So the cause was the scheduler, which woke threads behind a scan while most cores were idle. Reserving cores needs the say over every process on
the machine. A `SCHED_IDLE` thread can starve while it holds a lock that the core thread needs. Small pages cost round trips on a real network.
Instead a scan yields every 50 µs, outside the store's locks. The clinic's p99 beside a walk is now 1.1 to 1.3 times its quiet value. That quiet
value had also fallen to 0.7 ms, by other changes or a calmer host, so the two runs are not a clean pair.

**A merge's steps** were not helped by any of that, since a write waits behind the step itself.

| Pause between steps | 10 million copied in | Clinic's p99 over its quiet value |
|---|---|---|
| 2 ms (`9670dd7`) | 73 s | 2.05, of 1.31 ms |
| 8 ms (`612bce4`) | 170 s | 2.04, of 0.69 ms |
| 10 ms | 201 s | 1.31, of 0.67 ms |

These are single runs, and the host took the cores away more often in the second. We chose the bystanders over those who write to the source. Smaller
steps would serve both, but a step's size decides answers, so it needs a new kind of log entry, which older servers can't read.

**`order` across a kill** took 1.1 ms from the client, and we suspected the range delete. A call that crosses nothing, with the same pauses, took
within 0.06 ms of it at the median: the rest is waking threads. The tail seemed to differ, 1.6 ms against 0.5 in one run, but each p99 rested on
two or three calls. With 1,000 more of each kind it was 1.15 against 1.11 forward, and 1.08 against 1.18 backward. So the store was left alone, and the aim of 1 ms is missed at p99 by both.

**The waits of 28 s** in one early run fit the clinic's header lock, which is taken 20 times a second and held for about three commits. We froze both
followers for all but half a millisecond at a time. With sets taking 12 ms, the longest lock wait in a minute was 132 ms. With 28 ms it was 14 s,
while no set took over 110 ms. So slow commits alone give such waits, though that can't prove what happened in that run.

Bulk loads that outran compaction are in [bulk-load-pace.md](bulk-load-pace.md).

## The full cases on an idle machine

These are from `bench/storage/big_cases.py`, with `--order-steps 20000` for `walk`. They were taken before merges became [copy-on-write](copy-on-write-merges.md), and have not been repeated.

Three servers of 1 GiB each shared one otherwise idle 32-core AMD EPYC virtual machine and one disk. The clinic had 1,500
serial sessions at 20,000 requests/s. The big cases' agent had no cache, so each of its calls went to the leader. Each command
ran once. Every answer was right, and no lease lapsed. An action is a whole view, open or save.

| Case | Result | Clinic's request p99 | Its action p99 | Its longest request or lock |
|---|---|---|---|---|
| The clinic alone, in the three runs | | 0.67-0.72 ms | 15-16 ms | 4 ms |
| Load 50 million siblings | 419,000 sets/s | 3.15 ms | 66 ms | 20 ms |
| Walk them forward | 1,680,000 keys/s | 0.85 ms | 19 ms | 32 ms |
| Walk them backward | 1,270,000 keys/s | 0.84 ms | 18 ms | 6 ms |
| All of them by `order`, through the clinic's agent and its cache | 656,000 keys/s | 0.90 ms | 21 ms | 11 ms |
| 20,000 of them by `order`, with no cache | 8,700 keys/s | 0.75 ms | 18 ms | 9 ms |
| Merge 10 million, with nobody waiting for the copy | Acknowledged in 2.1 ms, copied in 201 s | 0.88 ms | 20 ms | 14 ms |
| Walk the copy | 1,910,000 keys/s | 0.74 ms | 16 ms | 3 ms |
| Kill it | Acknowledged in 2.0 ms | 0.67 ms | 18 ms | 9 ms |
| Finish a walk that began before the kill | 1,560,000 keys/s | 0.85 ms | 30 ms | 16 ms |
| Pop 10 million, 250 at a time | 94,000 pops/s | 2.0 ms | 43 ms | 11 ms |

The `merge` case itself waits for the copy, which hurries the steps. It then finishes about ten times sooner, and the clinic's p99 is higher meanwhile.

| One `order` call from the client | Median | p99 | Longest |
|---|---|---|---|
| For a queue's head, after 1,000 pops | 0.076 ms | 0.30 ms | 1.4 ms |
| After 10 million pops | 0.068 ms | 0.30 ms | 0.6 ms |
| On the next leader, after `kill -9` | 0.139 ms | 0.38 ms | 0.7 ms |
| After `kill -9` of all three | 0.156 ms | 0.46 ms | 0.8 ms |
| Across 10 million killed nodes, with an older walk open | 0.62 ms | 1.15 ms | 10.1 ms |
| Crossing nothing, in the same run | 0.61 ms | 1.18 ms | 3.6 ms |

The last two rows are 1,000 calls in each direction, 5 ms apart, on a machine that was partly in use. Most of their time goes to waking the threads on a call's way.
In the store alone, on a RAM disk (`ninja -C build storage_bench`, then `build/storage_bench kill FOLDER`), that seek takes 15 µs forward and 29 µs backward at the median, and at most 0.18 ms.

In the first table, the `merge` rows are from af25548 and the others from 612bce4. The aims were a clinic p99 within twice its quiet value, no request over 100 ms,
and `order` across a kill within 1 ms.

### `order` across a kill

These come from a later run of `merge`, with the store of `16bdbcc`, on 20 cores of the same machine while the others were in use. The
older walk is open. The four kinds of call take turns, 5 ms apart.

| From the client, median / p99 / longest in ms | The first 200 of each, with a reader beside them | The next 1,000 |
|---|---|---|
| Across the killed nodes, forward | 0.45 / 2.03 / 3.8 | 0.62 / 1.15 / 3.0 |
| Crossing nothing, forward | 0.39 / 0.95 / 2.8 | 0.61 / 1.11 / 2.2 |
| Across them, backward | 0.44 / 0.98 / 2.7 | 0.61 / 1.08 / 10.1 |
| Crossing nothing, backward | 0.40 / 1.34 / 3.6 | 0.61 / 1.18 / 3.6 |

**The aim of 1 ms is met at the median but not at p99, where calls that cross nothing miss it too.** Crossing adds up to 0.07 ms
at the median, and no tail that can be told apart: 64 of the 2,400 calls across took over 1 ms, and 66 of the others. A p99 of 200 calls rests on
two or three of them. Most of the time goes to waking the threads on a call's way. On a global of two nodes, beside the clinic, 1,000 calls
from Python had a median of 0.64 ms and a p99 of 1.16 when 5 ms apart, but 0.06 and 0.23 with no pause.

In the store alone, on a RAM disk (`ninja -C build storage_bench`, then `build/storage_bench kill FOLDER`), a seek across 10 million
killed nodes with an older view open took 15 µs forward and 29 µs backward at the median, and at most 0.18 ms.

### Other runs

| Run | What differed |
|---|---|
| `merge` at `612bce4`, with steps 8 ms apart | The clinic's p99 beside the merge was 2.04 times its quiet value, and its action p99 beside the older walk 2.2 times. `order` across the kill had a p99 of 0.85 ms forward and 0.67 ms backward. |
| `merge` at `af25548`, the run in the first table | Over 200 calls, `order` across the kill had a median of 0.32 ms and a p99 of 1.57, and one that crossed nothing 0.26 and 0.52. |
| All three at `9670dd7`, where the quiet p99 was 1.3 ms | Walks did not yet give way: they ran at up to 1,950,000 keys/s, and the clinic's p99 was 1.6 to 4 times its quiet value. `order` across the kill took 0.63 ms at the median. |
