# Between client and agent: a socket, plus copies checked in shared memory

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

**Its cost.** Each process holds its own copies, up to 32 MiB. And the agent no longer sees most hits, so its
eviction and its choice of what to fetch work from samples: see [read-ahead](read-ahead.md).

**Waiting without a second thread.** A blocking caller that is alone runs the client's event loop itself, so its
answer wakes it directly. The client's own thread takes over when there are several callers or callbacks, or the
caller has been away for 50 ms.
