# Between client and agent: copies checked in shared memory, and rings

**Problem.** With the agent's cache, a view needs one trip to the leader, but still a hundred exchanges with the
agent. Each is four system calls and two wake-ups.

**Options.**

1. The socket alone.
2. The agent sends the client a copy of the range. A small read-only table in shared memory says whether the copy
   still holds.
3. The whole cache in shared memory. Not built. It would save the copies, but readers would race with the agent's
   allocator, and a client that froze or died in mid-read must hold up nobody.
4. Copies recalled by messages. Not built: every write would wait for the slowest client process on every machine.

Both 1 and 2 are in the product; `larch bench --no-local-cache` gives 1. One busy machine (load average 55 to 60 on
32 cores), at 8fcfda9:

| | Socket alone | Copies | No cache |
|---|---|---|---|
| A lone get, p50 of three runs, µs | 18.9, 18.9, 15.6 | 0.5, 0.6, 0.5 | 96, 139, 262 |
| Clinic view, p50 of two runs, ms | 8.3, 13.6 | 1.2, 1.0 | |
| The same, p99 | 69, 134 | 6.4, 4.7 | |
| Eight agents' CPU seconds in those runs | 16.3, 14.4 | 6.8, 7.9 | |

The get is `larch bench get --sessions 1 --patients 100`, and the clinic is 80,000 requests/s from 2,000 sessions.

**Chosen: 2.** It also keeps the logic free of I/O: the table is an array of words, which the simulator shares
between its cores.

**Its cost.** Each process held its own copies, up to 32 MiB, until [the ranges were shared too](inside-gtm.md#shared-ranges). And the agent no longer sees most hits, so its
eviction and its choice of what to fetch work from samples: see [read-ahead](read-ahead.md).

**Waiting without a second thread.** A blocking caller that is alone runs the client's event loop itself, so its
answer wakes it directly. The client's own thread takes over when there are several callers or callbacks, or the
caller has been away for 50 ms.

## Rings in place of the socket (200784e)

**Problem.** A get that only the agent had cached took 14.6 µs, and an echo over the socket alone took 10. Every write and lock
call crosses it twice too.

**Both sides.** The socket alone is 200784e's parent, and is still what clients on few cores use. With rings, frames go through
shared memory and the socket carries a byte when the reader sleeps. A scratch switch chose between them, in short alternating
runs on one cluster. Client and agent shared four cores. The servers' cores were busy with builds (load average 17 to 50 on
32 cores), so only the gets are clean. Data was in memory unless stated.

| Medians of seven (range) | Socket | Rings |
|---|---|---|
| Lone get, p50 µs | 15.1 | 5.2 |
| The same in a quieter hour, five runs | 10.8 | 4.0 |
| Gets from 16 threads, thousands/s | 126 (102 to 160) | 421 (263 to 611) |
| Lone set, p50 µs | 107 | 102 |
| The same on the disk | 410 | 393 |
| Hand-overs/s | 3,951 (2,815 to 4,335) | 4,234 (3,220 to 4,891) |
| The same on the disk | 1,024 (590 to 1,160) | 812 (546 to 1,200) |
| That again, 15 runs | 776 (652 to 897) | 770 (676 to 902) |
| Mix, 128 sessions, thousands/s | 237 (146 to 272) | 250 (192 to 304) |
| Sets, 1,024 sessions, thousands/s | 75 (70 to 89) | 84 (70 to 98) |
| Python set, µs, three runs with the servers on the same four cores | 154, 164, 165 | 160, 165, 133 |
| GNP set, likewise | 194, 188, 213 | 175, 269, 188 |
| Client and agent on one core: lone get, p50 µs | 14.6 | 14.6 |
| The same, 16 threads, thousands/s | 52 | 53 |

**Chosen: rings, where the client may spin.** They make a get three times as quick. Whatever waits for a commit gains at most the
10 µs, which the noise here hides. On one core they gain nothing, since each side sleeps and the bell costs what the message did.
So such clients don't offer them, and spend no memory.

**Where they lose.** Between threads that never spin, 1 MiB messages made 583, 684 and 584 a second against the socket's 1,582,
1,820 and 895. I put that down to the ring being a third of the socket's buffer. Spinning, they made 3,655 and 3,188 against 1,779 and 765,
so I kept the rings small. A stream of small messages between sleeping threads was 8 to 33% slower too.

**The client makes the memory.** If the agent passed it beside the lease table, an old library would leak the second descriptor.
An old agent reads with `recv`, which drops the client's descriptor unseen, so the offer needs no new version of the format.

**Idle clients were a surprise.** I expected polling their rings to be the cost, but it was the spinning after each ping, and it had been
there before. The agent now spins only after other messages (4a6ce7f).

| Agent's share of a core, % | 100 idle clients | 300 | 1,000 |
|---|---|---|---|
| 0.2.0 | | 7.3 | |
| Before: socket, two runs | 2.7, 3.3 | 10.8, 11.2 | 67, 64 |
| Before: rings | 2.3, 3.6 | 16.9, 10.3 | 74, 61 |
| After: socket | 1.4 | 3.3 | 6.9 |
| After: rings | 1.4 | 3.4 | 6.8 |

What remained was a ping a second from each client, at 45 to 60 µs: two wake-ups, and a TLS record each way. An agent with no client uses 0.05%.
A machine's clients share a clock, so they now round their ping times to a grid. The agent could instead hold pings back, but it would
still wake for each; that was not built. Two runs of `bench/idle_agent.py`, the four builds side by side at a load of 21 to 25:

| Grid | 100 idle clients | 300 | 1,000 |
|---|---|---|---|
| None | 1.2, 0.9 | 1.9, 2.4 | 4.6, 6.0 |
| 20 ms | 0.8, 0.7 | 1.2, 1.4 | 2.6, 2.8 |
| **50 ms** | 0.6, 0.6 | 1.0, 1.0 | 2.3, 2.4 |
| 100 ms | 0.4, 0.4 | 0.8, 0.8 | 2.2, 2.2 |

A coarser grid gains little, and doubles the burst that a request can find ahead of it, which is about 1 ms with 1,000 clients.
