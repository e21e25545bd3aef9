# The goals for 2 TB, and what 0.8.0 reached

Nothing ran on a real 2 TB. *Real* figures are from stores of the size given, and *phantoms* are [sparse stand-ins](many-tables.md).
*Quiet* means an idle 32-core AMD EPYC machine, with three servers on its one disk. The rest ran on a busy one, so trust their counts over their times.
Each is a single run unless it says otherwise.

| Job | Goal | Figure | How it was measured | Verdict, and the cause of a miss |
|---|---|---|---|---|
| [Moving in](moving-in-live.md) | Under 5 minutes stopped | 2.0 s from the last M process's exit to the follower's | A real GT.M at 48,000 updates/s. Starting the programs again is not counted. | Met |
| [A sorted load](building-tables.md) | 10 million nodes/s, or the disk's limit | 28 million | `moving_data.py`, real 4.7 GB, quiet | Met |
| An unsorted load | The same | 7.8 million, and 10.4 on a tenth of the data | The same | **Missed.** It writes all twice, but that allows 13.6 million. The rest is unexplained. |
| [A server's absence](kept-log.md) | A day | 30 hours of log are kept. Ten minutes were caught up in 31 s. | `repairs.py`, real 1.7 GB, at the peak | Met by extrapolation only |
| [One bad block](mending-blocks.md) | Scrubbed, and mended from a peer in seconds | 0.16 s a table, in service | `repairs.py` also damaged every table of three real stores of 3.2 GB | Met, but from local parity. A lost table still costs a whole copy. |
| [A rebuild](copying-files.md) | 70% of the disk or link, from a follower, resuming | 20 to 42% of the disk, and 75% of a link of 400 Mbit/s | `repairs.py`, real 3.1 GB, quiet, at the peak. The link was on a busy machine, with a light clinic. | **Missed for a disk.** It gives way to the clinic's p99. |
| `history` of a chart over a day | 1 minute | 17.5 s (16.6 to 25.1) | Three runs on a day of changes, in memory | Met, given two cores and a disk of 335 MB/s |
| `recover` of it | 1 minute | 29.4 s (12.0 to 36.9) | The same | Likewise |
| [`verify`](verify-and-extract.md) | Twice `dd` | 2.2 times | `moving_data.py`, real 4.7 GB, quiet | **Missed.** It reads 2.04 times the store, at 93% of `dd`'s rate. |
| `extract --from` a backup | As quick as `verify` | 6.7 s, against 13.4 for three servers | The same | Met there. With a disk for each server, `verify` should be the quicker. |
| `extract` from a cluster | The same | 1.1 million nodes/s, against 10. Into a file, 1.9 times that. | The same. The ratio is from three runs on a busy machine. | **Missed,** ninefold for a pipe, and by inference fivefold for a file. It is one stream. |
| A cold chart | 4 reads | 4.2 with the default memory of a 64 GB machine, and 7.1 with 4 GiB | `on_phantoms.py`, 0.22 TB with memory in proportion | **Missed.** A seek reads each level, and a chart spans blocks. |
| [Cold increments](cold-keys.md) | 5,000 a second | 7,700 | `on_phantoms.py`, 2 TB, quiet | Met |
| The clinic's p99 meanwhile | Twice its usual | A save's: 1.2 times beside `verify` or a catch-up, 1.3 to 1.7 beside a rebuild, 1.5 beside mending | As those rows | Met for those. Not shown for `extract`, at 1.3 to 2.6 times on a busy machine, and up to 3.6 times on the thin link. |

No miss is wholly the hardware's. We looked for a small, safe change for each, and shipped none.

## A day of history

The day had been extrapolated from an hour. So `lengthen_archive` repeated 20 s of the peak 4,320 times: 81 million entries, with 19.8 GB of changes and 23 GB of log.
To fit it in memory, all but the first 256 KiB of each of the log's 337 middle files became a hole, which would fail its checksum if it were read.
The dates repeat too, so this doesn't try `--since` or `--at` with a time.

`history` listed all 43,200 changes of a chart that had 10 in the first 20 s. Each search read 20 GB, and took 80 to 88 s of CPU and under 70 MB, on 20 cores with a load of 60 to 160.
The hour had foretold 79 s.

## Cold charts

The earlier 7.9 and 4.3 were taken just after the start, while every server was still opening tables. These are the counts once they had stopped falling, without the page cache.

| `memory` for 0.22 TB | As for 2 TB | Reads | With 8 KiB of read-ahead from the first read |
|---|---|---|---|
| 450 MiB | 4 GiB, the least that raises no alert | 7.1 | 6.5 |
| 3,600 MiB | 32 GiB, the default on the machine that we advise | 4.2 | 3.9 |

The last column is one line: `num_file_reads_for_auto_readahead = 0`. It meets the goal's letter, but by asking 8 KiB more of each read of about 4.5, to spare one read in 14.
It would also touch every seek, and we couldn't time hot ones. So it was left out. By default the page cache holds blocks too, which phantoms can't show.

## Verify and extract

These are the processes' own counts, for a real store of 928 MB and 27 million nodes on a RAM disk.

| | Read, in stores | Calls to read | CPU a node, µs |
|---|---|---|---|
| `verify`, on each server | 2.04 | 5,200 | 0.35 |
| `extract --from` | | | 0.70 |
| `extract` with two walks, on the leader | 3.3 | 66,000 | 0.91, of which the walk is 0.62 |
| Its agent, and its client | | | 0.18 and 0.29 |

So `verify` wastes nothing but its second pass, and can't get under twice `dd` while it has two. The digest alone would notice a bad block, but one beyond mending would then stop the server,
whereas the first pass lets it serve on and be rebuilt. A check shouldn't cause an outage, so both stay.

An extract asks for each page after the last, so the walk alone caps it at 1.6 million nodes/s. Each page seeks anew and drops what was read ahead, which probably explains why two walks read 3.3 stores. With the default settings, which use the page cache, they read 2.1.

| Option | Verdict |
|---|---|
| **Skip the count when the output is a file, and patch the header** | Chosen. Until the end it counts too many nodes, so an unfinished file is refused. Blanks after the date take up the slack, and every other line is a pipe's. |
| Many streams from the client | It knows no keys to cut at, and a session has one message of reads in flight. And a view has three iterators, so more streams would share them, and seek at every step. |
| The same, with cuts and iterators from the server | A new request, and ten of the leader's cores, with no pace to protect the clinic. |
| **Send whole databases to `extract --from`** | As before. |

These are three alternating runs into a file, on that store, at a load of about 39 on 20 cores. CPU includes spinning while idle.

| | Seconds | The leader's CPU, s | Read, in stores | The client's memory |
|---|---|---|---|---|
| Two walks | 19.9 (19.0 to 30.5) | 30.9 | 2.09 | 21 MB |
| One | 10.3 (9.6 to 12.4) | 18.1 | 1.15 | 21 MB |

At 20,000 requests/s, a save's p99 beside one walk was 1.3, 1.6, 1.6, 1.8 and 2.6 times that of the run before it. Beside the old extract it was 1.2 and 1.3, but those runs mostly met its counting.
They lasted 4 to 8 s, while the machine's load swung widely, so this needs a quiet machine.

## Unsorted loads

The same nodes took 1.56 µs of CPU each, two thirds of it in reading and sorting, and 15% in comparing keys. So 32 cores allow 20 million a second, and a quicker sort would gain little.
On the quiet machine, both a restore and a sorted load wrote 0.95 GB/s, which we take for its disk's limit. Sorting more than memory holds must write everything twice, which allows 13.6 million.

That is 9.9 s of writing and 6.6 of computing, and the load took 17.3: about their sum. We guessed that all threads begin together on pieces of one size, so that they
sort together and then write together. **A simulated disk didn't bear that out.** A preloaded `write` gave a RAM disk 30 MB/s for each thread, as the quiet machine has, and let each have one write outstanding.
These are the medians of three runs, in seconds, on a busy machine. Each wrote 1.86 GB, and took 35 to 54 s of CPU.

| Threads | The disk's least time | With no limit on the disk | With the limit | The same, with the first pieces staggered |
|---|---|---|---|---|
| 6 | 10.3 | 7.9, in one run | 12.7 (11.2 to 13.4) | 12.3 (11.1 to 12.7) |
| 16 | 3.9 | 4.6 | 5.6 (5.0 to 5.6) | 5.2 (5.1 to 5.5) |

The load is far under the sum, and in a trace the disk was busy from the first half second on. Staggering is within the noise, so it was left out.
The model lacks cold reads of the input, and the cost of syncs and of deleting tables, so look there next. A busy machine may also stagger threads by itself.

## Rebuilds

Without the source's pace a rebuild reached 38 to 71% of the disk, and a save's p99 more than doubled. With it the p99 rises by a quarter, so there is room between the two goals.
The short runs also understate it: under load the pace starts at 32 MiB/s and rises by a tenth each 100 ms, so it needs 3 s to reach 70%, where the whole copy should take 6.
Counting a sync as slow only at 1.5 times the usual remains untried on a quiet disk. It would speed `verify` up too, at the clinic's cost, so it wasn't shipped on a guess.
