# RocksDB, without its write-ahead log

**Problem.** Each replica holds an ordered tree of 2 TB, applies every write of the cluster on one thread, and must kill
ten million nodes or keep a view for minutes without stopping anyone.

**Options,** from trials made before any of Larch was written: 20 million keys, Zipf 0.99, all in the page cache, on a
shared machine where repeats differed by up to a factor of two.

| | RocksDB 11.8 | RocksDB 7.8.3 | LMDB |
|---|---|---|---|
| Sets/s, batches of 100 | 301,000 | 209,000 | 48,000 unsynced, 12,000 synced |
| Gets/s on a core | 66,000-145,000 | 102,000 | 287,000 |
| `$ORDER`/s on a core | 20,000-39,000 | 36,000 | 292,000 |
| Kill of 10 million nodes | under 0.1 ms | not recorded | blocks the only writer for 2.5 s |
| A long reader | pins files | pins files | the file grew 951 MB in 100,000 sets |
| Comes from | conda-forge | Debian 12 | Debian 12 |

**Choice.** Debian's RocksDB. LMDB reads far faster, but caches can absorb reads, and nothing can absorb writes. It also
stops at 511-byte keys, and M allows 1,019. The newer RocksDB needs a newer C++ library than Debian's.

The Raft log already makes each write durable, so RocksDB's own log is off, and each batch carries its log index.
Version 7.8.3 has known bugs in ingestion, parallel flushes, flushes of several column families, and recovery from I/O
errors. We use none of the first three, and a wrapper around its file system stops the process before it sees an error.

**Measured in Larch** with `storage_bench apply`: 5 million sets in batches of 100, while three threads get and seek. The
machine was busy (load about 30 on 32 cores).

| Sets | Sets/s | Reads/s beside them | Longest write |
|---|---|---|---|
| In runs of 10 neighbours, as a save writes them | 497,000 | 232,000 | 24 ms |
| Each in a different place | 157,000 | 307,000 | 23 ms |
| The same, with `MALLOC_CONF=thp:always` | 196,000 | 362,000 | 22 ms |

The aim was 300,000. Scattered sets miss it: the time goes to cache misses in the memtable's skip list, and a sorted
batch helps only where keys are neighbours. Huge pages gain a quarter, but we left them off, since they would apply to the
agent and every tool too, and a fault can wait for the kernel to compact memory. Smaller
memtables gain more (`bench/apply`: 172,000 sets/s at 64 MiB, 255,000 at 16 MiB, 442,000 at 4 MiB), but make more files for
seeks and compaction. Nine requests in ten are reads, and we didn't measure that cost, so the size stays.

**Memory.** One cache is charged for blocks, indexes, filters and memtables, including memtables that only an old view
keeps alive. The kernel's page cache is outside it. To measure a database ten times its memory we could have used a
cgroup, but that needs root. `page_cache = false` needs nothing, and is also of use on a machine that is shared.

See also [deleted-keys.md](deleted-keys.md), [log-files.md](log-files.md) and [copying-files.md](copying-files.md).
