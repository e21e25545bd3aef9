# The clinic in M

The users' programs are M, and the only M benchmark read charts. It had no saves, no locks that met, and no check but a checksum.

## Where the checks live

| Option | Why not, or why |
|---|---|
| Write all of it in M | The data's text comes from a 64-bit hash, which M can't compute. Staleness between processes would need shared state outside the database. And every check would exist twice. |
| Relay each call to a `mumps` process | Each write would be followed by output, so nothing could be deferred, and a pipe's cost would hide a read's. |
| Run each action in M, and check its screen outside | Chosen. The arrivals, checks, ledgers, parts and final check are the native clinic's, and the screen is the barrier, as at a real terminal. |

A save is two exchanges, since the order's text depends on its number. That adds no trip, as the number's increment must be awaited anyway.
An entry's dictionary file comes from the entry's own text, which makes those reads truly dependent. The pipes add about 0.25 ms to a view on a busy machine, so the program also times itself.

The first version ended a failed terminal with SIGTERM, and didn't wait for it. On a local file one test then hung, and another waited out a lock. The likely cause is that GT.M takes a zombie for a live holder.
It has not recurred since a terminal halts at the end of its input and is waited for.

## Results

[The guide](#figures-of-060) has the table and its method. Release 0.5.0, through its port, took turns with those runs:

| | Reading a chart, p50 | View, p99 | Open, p99 | Save, p50 | Save, p99 | Save, p99 in trips |
|---|---:|---:|---:|---:|---:|---:|
| 0.5.0 | 7.2–11 | 37–73 | 42–73 | 164–218 | 327–377 | 55–59 |

With passing reads a save's median was 4 to 5 trips. Its p99 was 10, 13 and 20, against an aim of 15. The trip itself was long and noisy, so that needs a run on a quiet machine.

A chart is read 8 to 16 times quicker than before, but 6 to 9 times slower than from a local file, where the aim was 3. One process reading 50 warm charts took 84 µs against 23 in a tight loop,
and 178 against 71 with a pause of 10 ms before each (one run). The clinic's gap is probably wider because each of 150 processes must ask the agent once for each range that it meets. I didn't count those requests.

## Figures of 0.6.0

[The clinic's M form](benchmark-methods.md#the-m-form) has 150 terminals on one agent, 2 ms from the servers:
`bench/m_clinic.py --sessions 150 --rate 10000 --seconds 10 --warm-up 2`, which needs `iproute2`. A run has about 350 saves, so their p99 is noisy.
The figures are in milliseconds, and are ranges over three runs in turn, on a 32-core AMD EPYC virtual machine that ran nothing else. A [trip](../docs/figures.md#trips) took about 2.8 ms. The local file and GT.CM keep no journal.

| | Reading a chart, p50 | View, p99 | Open, p99 | Save, p50 | Save, p99 | Save, p99 in trips |
|---|---:|---:|---:|---:|---:|---:|
| A local file | 0.09–0.11 | 0.54–0.72 | 0.59–0.82 | 0.36–0.49 | 0.67–0.9 | 0.2–0.3 |
| GT.CM, GT.M's own server | 168–176 | 654–671 | 587–671 | 176–185 | 201–206 | 65–73 |
| Larch 0.5.0, through its port | 5.2–5.8 | 20–23 | 24–30 | 92–94 | 105–197 | 37–70 |
| Larch, through the port, unguarded | 5.5–6.3 | 22–25 | 24–28 | 78–80 | 99–176 | 33–60 |
| Larch, with the library | 0.39–0.43 | 4.3–4.6 | 4.9–5.8 | 69 | 80–92 | 28–32 |
| With `--defer-writes` | 0.38–0.43 | 3.9–4.7 | 4.9–5.8 | 66–67 | 71 | 25 |

With the library a chart is read 12 to 15 times quicker than in 0.5.0. **That is still about 4 times a local file's time, and the goal was 3.** An awaited save's median is 0.73 trips for each write and lock call, since covered locks cost none.
**A deferred save misses its goal of 15 trips,** since it reads between its writes.
