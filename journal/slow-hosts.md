# Why long runs slowed down

**Problem.** In two five-minute runs of 0.3.0 on 300 machines, everything became twice as slow after 150 to 200 s. It could have been
the hosts, compaction, spinning threads or a growing queue.

**Method.** We ran 0.3.0 again, with controls that share no code with Larch. Each second, every server timed a fixed loop in CPU time.
Client machines sent a UDP echo to the leader's machine, and to one that carried no load.

On 75 machines nothing slowed in 300 s. On 300 it did, after 180 s, though only by a quarter:

| | Seconds 15 to 45 | 225 to 270 | A minute later: new processes, another build |
|---|---|---|---|
| Save p50, ms | 63 to 65 | 80 to 84 | 78 |
| The leader's packets in, a second | 17,000 | 17,000 | 16,600 |
| Its fixed loop, µs | 500 to 550 | 630 to 690 | 610 |
| Its tunnel, % of a core | 40 | 51 to 57 | 49 |
| Echo to the leader, p50 ms | 1.4 | 1.7 to 1.8 | 1.7 |
| Echo to the unloaded machine | 1.6 to 1.7 | 1.4 to 1.6 | 1.3 |

The same work cost the leader's machine a quarter more, whoever did it, and went on doing so after a restart. The followers' loops moved by under a tenth.
Steal time stayed at 1% of a core, so it is no test of this. **That slowdown was the host's.** The two earlier ones were not recorded
in this way, so for them it is an inference. In every run of 0.3.0 at the peak a save's median was 45 to 50 of these echoes, from 0.9 to 1.8 ms.

**Wrong guesses.** Compaction: there was [far too much](early-compaction.md), but from the first minute on. And spinning or reading ahead, which we
switched off in turn every 4 s, at 800,000 requests/s on servers held to four cores:

| Off | Nothing | Polling for the disk | Reading ahead | Spinning, but for the loop | All spinning |
|---|---|---|---|---|---|
| Save p50, p99 ms | 138, 200 | 151, 215 | 148, 222 | 143, 208 | 168, 231 |

The tunnel waited for a core 2 to 6% of the time in each, though it could use the other four. At 1,400,000 the four cores were full, and the medians were
269 to 294 ms with no clear order. So nothing changed. This doesn't explain [the loss on one machine](wake-ups.md#what-030-cost), where a commit is far shorter.

## What a link is limited by

Packets. One server echoed 64-byte requests from 75 machines, for 3 s a case:

| Replies a second | Of 100 bytes, p50 ms | 1,400 | 4,000 | 16,000 |
|---|---|---|---|---|
| 10,000 | | | 0.8 | 0.8 |
| 20,000 | 0.8 | 0.9 | 0.8 | |
| 40,000 | 3.2 | 4.5 | 3.8 | |
| 60,000 | 17 to 35 | | | |

So 160 MB/s cost nothing that we could see. We had blamed the followers' 40 MB/s of ranges for a miss at 800,000 requests/s. Halving those bytes left the waits as they were.
