# Disks that fill together

**Problem.** Three equal disks with equal data fill within seconds of each other. Every server then exited at every start, so nobody could kill data to make room.

**How to refuse.**

| Option | Verdict |
|---|---|
| Answer `retry` | A session's requests apply in order, so its unlock would wait behind the refused set, and the chart would stay locked. The caller would see only a timeout. |
| A replicated flag that the state machine obeys | Escrow tells a caller of a set before it applies, so the flag would have to wait for escrow to drain. Refused values would still fill the log. |
| **The leader logs the refusal in the request's place** | Chosen. It uses the number, a repeat gets the same answer, and nothing that was told can be refused. |

**Whose disk decides.** The leader's alone would let two smaller followers die together. Any server's would let one stray log file stop the clinic. So followers report
in each reply, and growth stops when a quorum of live voters can't be made of servers with room.

**No ballast.** A file that is deleted in need would also guard against other programs, but it would take up to 4 GiB on every laptop and test server. We ask for a file system of its own instead.

**What the test showed.** On a disk of 256 MiB the log is the largest user. Cutting it when the reserve is first reached makes room, so the first refusals come and go before they last.

**The first reserve was no bound.** It kept 48 tables for compactions. In a bulk load from 16 ranges onto disks of 25 GB, growth was refused at 3.7 GB free, and 40 s later a compaction
filled one disk all the same: 25 GB of files for 17 GB of live tables. There were two causes.

- A compaction from level 0 takes all of it and of the base level, whatever `max_compaction_bytes` says, and both swell under a backlog.
- A running compaction holds the tables that were live when it began, and RocksDB deletes no newer file either. So all that the other two discard stays until it ends.

We scaled it down by 64: the store alone, tables of 1 MiB, an allowance of 400 MiB, and 64 ascending ranges written for 40 s on one core, pausing whenever space was short. Four runs of each, in MiB:

| Option | Least free | Most in files beyond the live tables | Live tables at the first refusal |
|---|---|---|---|
| As it was | 0 in all four | 149-244 | 210-239 |
| One compaction at a time, below twice the reserve | 0-16 | 128-152 | 211-230 |
| Level 0 and the base level added to the reserve | 8-33 | 136-168 | 140-189 |
| **Both** (chosen) | 58-61 | 88-99 | 208-236 |

With both, refusals begin no sooner than before, since less of the disk holds dead files.
Three real servers, each with one core, `memory = "32MiB"` and a file system of 1,200 MiB, were filled for 90 s, once before and once after. None stopped. The least free was 73, 311 and 364 MiB before,
and 342, 392 and 401 after; a kill then freed the space. The load on 25 GB disks has not been repeated.
We did not try having RocksDB postpone a compaction that doesn't fit: the one from level 0 only grows while it waits, and kills free space through it.
The limit is a task limiter, because `SetDBOptions` writes a file and waits behind stalled writes.

## The rules of 0.8.0

Equal disks fill together, so servers keep a reserve. A server is *short of space* when its file system has less free than the sum of these:

| For | Size |
|---|---|
| The log | 512 MiB, or a quarter of a smaller disk |
| Flushes | The write buffers in use |
| Compactions | 48 write buffers (3 GiB), and all that is in RocksDB's level 0 and the level it merges into, but at most the size of the store |

It stays so until it has an eighth more. `larch status` says which servers are short, and `larch_disk_reserve_bytes` gives the sum.
Those two levels swell to many gigabytes when a bulk load outruns compaction, so a load can be refused while over a third of the disk is free. Room returns as compaction catches up.
With less than twice the reserve free, a server runs one compaction at a time instead of three, because RocksDB deletes nothing that the others discard until the longest has ended.
Running compactions together may read as much as the reserve has for them, or a quarter of the free space beyond the reserve.
While those fit beyond the reserve, others still get its whole share, so a long one doesn't hold up the rest. A table that would need more is split first.

While no quorum of live voters has room, each set, increment, merge, and group that holds one, fails with `unavailable` and a message that names the cause.
It has not applied, and may be sent again. If its caller has been told `outcome_unknown`, the library sends it again until there is room, and the session's later calls wait.
The library drops the write and ends the session instead if a call that was pipelined behind it has applied, if the program closes the session, or if an unlock waits out the session's timeout.
Its locks then pass on when its lease ends, and their next holders are warned.
Deferred writes wait for room instead. Reads, locks, unlocks, renewals and kills go on. Running merges stop copying. So a kill of a merge's source frees what has yet to be copied only once the merge has ended, or its copy is killed too.
A server that is short keeps almost no log. It starts at once to compact away any kill of over 8 MiB, and within 5 seconds smaller ones, a few tables at a time.
A compaction copies the live data around a kill. So while a walk, backup or rebuild keeps replaced tables, or the disk has no room for that copy, only kills of over 48 tables go ahead, and the others wait.

A follower that is away for over 10 seconds while the leader is short usually needs a rebuild, which takes room for a second copy of the store and 64 MiB more.
Without that room it stays up, logs how much it needs, and tries again every few seconds. It doesn't count towards a quorum until its disk is enlarged or enough data is killed.

One full disk among three stops only that server. The reserve is not allocated in advance, so give the data folder a file system of its own.
Once half of it is gone, a server ends the walks, backups, rebuilds and scans that keep its replaced tables.
