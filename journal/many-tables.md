# Terabytes of tables

**Problem.** Release 0.7.0 opened every table at the start, and kept it so. 2 TB has 30,000 tables, and 10 TB 150,000. With 128 descriptors,
all three servers stopped within a second of each other, since replicas grow alike. At the default 1 GiB, pinned blocks left no cache, and nothing said so.

**Method.** Phantom tables: sparse files that a preloaded library serves from four real ones, with another shelf's name in each key. They show reads, memory and
costs for each table honestly. They show nothing of a real disk's tails or of weeks of compaction. Their filters deny every key, so a get always goes to the last level.
The figures of 0.7.0 are from an earlier tool of that kind.

| | 2 TB, 0.7.0 | Now | 10 TB, 0.7.0 | Now |
|---|---|---|---|---|
| Start | 7 s | 0.8 to 1.0 s | 36 s | 3.6 s |
| Read before serving | 7.4 GiB | 104 reads | 36 GiB | 121 reads |

## Descriptors and memory

| Option | Verdict |
|---|---|
| Raise the service's limit, and refuse growth near it | It only moves the cliff. |
| `max_open_files` from the limit | No true bound, as each iterator holds its tables. And a low limit would make most cold reads open a table, which reads the disk several times. |
| **Bound the two apart** | Chosen. Memory decides how many tables are open. An eighth of the descriptors stay with tables, and the other files are opened for each read. |

Lazy opening brought three traps. RocksDB 7.8's iterators can lose the error of a table that won't open, and go on without it, so that now stops the server as a bad block does.
It also loads all of a table's filters at the first touch, 2 MB. With that, and before the cold readers below, undelayed charts came at 438 a second.
And a follower would open nothing until it led: 11.6 reads a chart. So one thread now opens the tables after the start.

Compaction's policy listed every table for each slice of two. It now reuses a listing for one slice in 256 tables.
Still in proportion to the tables: the manifest and a `stat` of each at the start, RocksDB's list of them, and its copying of that list at each flush.

## Reads for a cold chart

On the store alone, with 0.22 TB and 450 MiB, which is as 2 TB with 4 GiB. Charts are chosen evenly, after 30,000 to warm up. Each row adds to the one before.

| | Reads | Index of a last-level table |
|---|---|---|
| As 0.7.0 | 9.1 | 477 KB, and 2.4 MB of filter |
| No filter in the last level | 8.1 | 452 KB |
| Index keys share prefixes | 7.9 | 140 KB |
| A get that brings a range seeks instead, and so asks no filter | 5.9 | |

Through a cluster, with the earlier tool's tables, 0.7.0 took 12.5. With 200,000 to warm up, each of these by itself:

| | Reads | Verdict |
|---|---|---|
| As chosen | 5.7 | |
| Blocks of 16 KiB | 5.3 | Too little for halving the hot keys that a cache holds |
| Index and filter partitions of 16 KiB | 5.5 | Likewise |
| No filters at all | 4.9 | With 16 KiB blocks, a lone get went from 2.6 reads to 3.9 |
| Memory as 16 GiB for 2 TB | 3.9 | |
| As 64 GiB | 3.2 | |

We expected larger blocks to reach 4. They can't: a seek reads a block of each of four levels, and a chart spans more than one. Only memory for the indexes and the
small levels helps, which is why `memory` now follows the machine. A filter of records' prefixes could skip levels, but the store doesn't know at what depth a record lies.

**Readers.** With reads of 1 ms, 64 sessions got 171 to 219 cold charts a second. A reading thread takes sixteen jobs at a time, which is right in memory, so only a few
threads had work. While reads reach the disk, each job now gets one of 64 threads: 1,757 on 2 TB, at a load of 88.

## On phantoms, in 0.8.0

Phantom tables are sparse files that an unchanged server reads as full ones, with 1 ms added to each read. They show reads and memory, but not a real disk's tails or weeks of compaction.

```sh
ninja -C build phantoms && bench/storage/on_phantoms.py --dir NEW --terabytes 2 --memory 4GiB
```

| From phantoms: 2 TB with 4 GiB | |
|---|---|
| Start of the cluster | 0.7 s. On a busy machine, 10 TB took 3.6 s. |
| The clinic's p99 at 80,000 requests/s: view, open, save | 45, 45 and 67 ms |
| Cold increments, by 64 sessions | 7,700 a second, with 3.9 reads on each server |
| Cold charts, 15 s after the start | 1,100 a second, with 7.9 reads |
| The same with 16 MB of `memory` for each GB, measured on 0.22 TB | 3,200 a second, with 4.3 reads |

The leader makes the charts' reads, so it needs a disk of well over 3,000 IOPS. `bench/storage/big_database.py` runs the clinic, a restart and a rebuild on real tables.

## The estimates for 2 TB

Take 2 TB as the tables' size on disk. The clinic's nodes take about 34 bytes each there, so that is about 58 billion nodes.

| | Estimate | From |
|---|---|---|
| Disk for each server | 4.5 TB of NVMe | The data, a second copy during a rebuild, and a tenth more for compaction |
| Log | 0.4 GB, up to 16 GiB during a rebuild, and 65 to 100 GB kept | Measured, its limit, and 30 hours at the peak |
| Machine's memory | 64 GB or more | 4.4 GB of indexes, 6.5 GB of filters, and room for the charts in use |
| Compaction at 80,000 requests/s | About 5 MB/s | 3 MB/s at 6.6 GB, with two more levels |
| Rebuild of a server | 2 to 11 hours | The measured rates at the peak |
| First backup | 5.3 hours or more | The default `--rate` |
