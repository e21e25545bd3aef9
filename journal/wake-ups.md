# Fewer wake-ups in a server's turn

**Problem.** The mix carried about 200,000 requests/s with no thread saturated. The leader's four cores were 70% busy, and a
read took 1.9 ms. A third of the loop's samples were in the kernel's wake-up of another core, about 20 µs each on this virtual machine.
One turn woke up to two followers, eight agents, a reader, the log's writer, the applier and a prefetcher. Threads were meant to spin, but
the scheduler's counters showed that they hardly did.

**Method.** One cluster for each variant stays up, and short runs go round them in turn. Other work used 11 other cores, and the host's
speed swung by a factor of two within minutes. Longer runs in pairs had told me nothing. Variants were switches in a scratch build.

| The mix, 400 sessions, medians of seven | Requests/s (range) | p99 ms |
|---|---|---|
| 0.1.0 | 220,000 (177,000 to 233,000) | 4.7 |
| The B+ tree, copies patched in place, and a more patient spinner | 220,000 (162,000 to 326,000) | 7.2 |
| And quick reads wait for a busy reader | 220,000 (207,000 to 345,000) | 4.1 |
| And no prefetch | 246,000 (227,000 to 376,000) | 3.8 |
| And write-behind only for 200 changes or more | 263,000 (243,000 to 315,000) | 3.7 |
| And a thread that sends to the 8 agents | 247,000 (199,000 to 288,000) | 3.3 |

## What changed (cc23d56; its parent has the old rules)

**The spinner counts lost time.** It used to stop for 2 ms after one slow yield, and doubled that up to 256 ms if another came soon.
Any flush, or a busy host, kept it at the maximum. This is why a lone set had taken 540 µs one hour and 1,081 the next. Now slow
yields may take a tenth of a thread's time. With a quarter, in medians of four or five runs:

| | Lone set, µs | Hand-overs/s | Clinic at 600,000/s, p99 ms |
|---|---|---|---|
| 0.1.0 | 819 | 423 | 4.1 |
| Now | 475 | 676 | 1.7 |

It has a price where cores are short. With servers, agents and clients all on four cores, a lone set went from 754 to 336 µs, but the mix
from 52,000 to 46,000 requests/s, and the clinic's p99 at 80,000/s from 2.1 to 2.5 ms (3.6 and 4.7 in two earlier variants).

**Quick reads wait up to 500 µs for a reader that is awake.** Sixteen readers had woken each other in a chain, for 16 reads each.
If the last batch was slow, as on a disk, another thread is woken at once.

**Writes are prefetched only for 10 s after the applier or a prefetcher has read from the disk.** I first meant to go by the applier's
time, but prefetching makes that short, which would switch it off again.

**Write-behind starts at 64 changes,** not 24. At 200 the mix gained, but pure writes fell from 272,000 to 247,000.

## Sending threads (6ea0ebb; its parent has none)

With 8 agents they gain nothing, as the table shows. With 200 agents and 1,600 sessions, the mix went from 118,000 to 162,000 requests/s
(three runs each, ranges apart). So they take over only in a turn that writes to 12 agents or more. TLS stays on the loop, since one
OpenSSL object can't be read and written by two threads. The clinic at 600,000/s on 200 agents didn't change.

## Clients spin through a commit (5c2fcc1)

I had [refused this](spinning.md), expecting 30 µs. It gave 80: a lone set went from 541 to 459 µs in seven runs each. With 64 client
processes on 8 cores the mix made 116,000 and 92,000 requests/s, against 102,000 and 99,000 without it and 79,000 and 70,000 in 0.1.0.
A client still sleeps wherever commits take over 1 ms, as they do across a real network.

## All of it, on an idle machine

`bench/compare.py` with one run a row, 0.1.0 and 7f12e2b in turn three times:

| | 0.1.0 | 7f12e2b |
|---|---|---|
| View p99, 2 ms apart, ms | 4.6, 4.5, 4.1 | 4.7, 3.9, 5.0 |
| Open p99 | 11.3, 10.7, 9.7 | 8.3, 7.3, 7.9 |
| Serial save p99 | 155, 155, 143 | 155, 164, 138 |
| Pipelined save p99 | 24, 25, 23 | 20, 21, 20 |
| Durable writes/s, thousands | 254, 199, 269 | 317, 317, 358 |
| Lone set, µs | 541, 590, 483 | 451, 451, 385 |
| Hand-overs/s | 680, 655, 679 | 805, 696, 815 |

Views and serial saves didn't change. One other run of the 2 ms rows, on a host that kept our cores waiting for 15% of their time, gave Larch a
serial save of 503 ms and the peers 176 to 235. They ran minutes apart, so I can't tell whether spinning made an overloaded host worse for us.

## No gain

| Tried | Result |
|---|---|
| Link-time optimisation, with more inlining | Mix 194,000 against 201,000; sets 179,000 against 175,000. The time is in cache misses |
| Larger allocator caches and huge pages | Sets 192,000, but the mix's p99 rose from 5 to 9 ms |
| Starting reads in the middle of a turn | Mix 163,000 and 169,000, against 188,000 and 175,000: more wake-ups |
| Spinning for 2.5 ms | Lone set unchanged |

**Left on the table.** Alone, three writers of 4 KiB on this disk had two of them done after 320 to 370 µs with `fdatasync`, and after 250
to 270 with polled AIO and `O_DSYNC`. We keep `fdatasync`, which operators can see and the fault tests can make fail.

## What 0.3.0 cost

0.2.0 and ed081cf in turn, three times, with servers of four cores:

| | 0.2.0 | ed081cf |
|---|---|---|
| View p99, 2 ms apart, ms | 3.8, 5.1, 3.9 | 3.6, 4.0, 3.9 |
| Open p99 | 6.3, 7.7, 6.8 | 5.7, 7.1, 5.9 |
| Serial save p99 | 138, 136, 136 | 127, 127, 126 |
| Pipelined save p99 | 22, 23, 20 | 15, 18, 16 |
| Request p99 at 640,000/s | 2.1, 1.6, 1.7 | 2.4, 2.6, 2.8 |
| Most requests/s within 5 ms, thousands | 825, 918, 906 | 783, 992, 607 |

Saves gained, and the tail at eight times the peak lost. Two changes put more busy threads on those four cores: [polling for the disk](hot-lock.md#polling-for-the-disk)
and [reading ahead of the applier](applying-thread.md). With scratch switches at 700,000 requests/s, the p99 was 7.7, 4.9 and 4.1 ms with both; 5.2, 4.3 and 3.9 without
polling; 6.9, 3.2 and 3.2 without reading ahead; and 4.2, 3.5 and 4.0 with neither. So each may cost something, but these runs can't apportion it, and both stay.
The next thing to try is to do neither while a server's cores are full.
