# How large a database has been run

**Problem.** Nothing over 7.6 GB had been run, and only on one machine. A later section has the runs of about 20 GB on separate machines. This is what they taught.

## The first sitting

| What happened | What came of it |
|---|---|
| During the load, at about 800,000 nodes/s, both followers fell over 80,000 entries behind in applying. A leader's loss would have stalled the clinic for minutes. | The leader now holds back large writes while no follower is within about a second. That was checked in the simulator, and the load was not repeated. |
| The followers' unapplied log and the compaction backlog filled the 24 GB disks, at 17 GiB of tables. | The new reserve refused growth, no server stopped, and the load was finished once they had caught up. It was the first test of that on real disks. |
| A pass over 50 million siblings by `$ORDER` had not ended after six minutes, and was stopped. | Scans had lost their wide fills: see [records and holes](records-and-holes.md). The pass was not repeated at this size. |
| A rebuild ran at 63 MB/s on an idle cluster and about 70 under the peak, against 150 to 170 on one machine. | Not looked into. A round trip of 2 to 3 ms for each chunk is the first suspect. Neither rebuild was left to finish. |

The walks ran on 81e96fe, and the merge, kill and rebuild on 383b767.

| 3,500,000 patients; p50 and p99 in ms | View | Open | Save |
|---|---|---|---|
| While the siblings were loaded and walked, at 19.4 GB | 3.2, 11 | 4.0, 12 | 64, 172 |
| During a rebuild, a merge and a kill, at 20.8 GB | 3.5, 12 | 4.8, 32 | 84, 256 |

## The second sitting

It ran 64e298f, and the manual has its figures.

| What happened | What came of it |
|---|---|
| The load kept a follower within a second of the leader, as it now should. | |
| Growth was refused at 17 GB of tables on a 25 GB disk, and the slowest server then ran out of space in a compaction and exited. It did so again after a restart. | The reserve was no bound. [That is fixed](full-disks.md), but the load was not repeated at this size. We wiped that server, and used it for the rebuild. |
| The pass by `$ORDER` took 186 s. | The fix of the first sitting holds. |
| The rebuild ran at 63 MB/s again, beside the peak and a bulk load. | [Keeping chunks in flight](copying-files.md) took an idle rebuild from 63 to 182 MB/s. What limits it under load we didn't find. |
| The first three runs of the clinic failed a check: "doses and entries disagree". | It was our mistake. To finish the load we had loaded about 53,000 patients twice, and the loader *increments* a dose counter. See below. |
| The benchmark's kill came after the third run had ended. | We killed another global, of 19 million nodes, during a fourth. |

A doubled dose counter is just what Larch must never cause, so we didn't take that explanation on trust. All 1,200 failures that the runs had kept lay in the 32 slices that we had loaded again.
In those slices the counter was 2 for an unbroken count of patients, up to where the first load had stopped. We set those back to 1. The fourth run then passed, and so did the final check of all 3,600,000 charts, which took 626 s.

## The figures: 20 GB with 1 GiB of memory

```sh
larch bench clinic --phase load --patients 3600000 --part "$I/16"
larch bench mix --phase load --patients 190000 --part "$I/16"
larch bench clinic --phase run --part "$I/30" --start-at "$UNIX_TIME" --trip db1:7500,db2:7500
larch bench big --alone --case walk merge
```

Three 8-core virtual machines ran the servers, with `memory = "1GiB"` and `packet_budget = 20000`. Each had 32 GiB, so the kernel's cache could hold the
tables: **these runs don't show cold reads from a disk.** Thirty one-core machines ran ten agents each, with the awaited clinic at 80,000 requests/s.
The database had about 490 million nodes of charts and orders, and the tables took 20 to 22 GB on each server.

Each row is one run of release 0.6.0, with waits in ms and in brackets in [trips](../docs/figures.md#trips).

| Meanwhile | Seconds | Trip | View p99 | Open p99 | Save p50, p99 | Longest request |
|---|---|---|---|---|---|---|
| 50 million siblings are loaded, with one server down and then being rebuilt | 400 | 3.0 | 18 (6.0) | 19 (6.4) | 105, 210 | 626 |
| They are walked both ways, and then by `$ORDER` | 230 | 2.8 | 12 (4.1) | 13 (4.7) | 76, 151 | 75 |
| That pass ends, and 10 million nodes are loaded and merged | 170 | 3.0 | 44 (15) | 57 (19) | 105, 310 | 782 |
| 19 million nodes are killed | 36 | 3.2 | 17 (5.3) | 18 (5.7) | 82, 285 | 80 |

The cluster kept the rate, its leader and every session, and the leader never had more than 1.9 GB resident. Waits were longest beside the bulk loads.
The first three runs failed the check of doses, in charts that were [loaded twice](#the-second-sitting). The last run and the final check passed once those were put right.

| Under that load | Took |
|---|---|
| A walk of 50 million siblings | 59 to 62 s, or 186 s by `$ORDER` |
| A merge of 10 million nodes | 6 ms to acknowledge, and 31 s to copy |
| The kill of 19 million nodes | 56 ms |
| A rebuild of 20 GB | 318 s, or 63 MB/s. An idle cluster of such machines copied 1.4 GB at 182 MB/s. |

## Earlier runs, on one machine

These were made at af25548, and the bulk loads with the store of 16bdbcc.

<!-- not run: takes eighteen minutes -->
```sh
big="bench/storage/big_database.py --dir D --patients 1100000"
$big --phase load
$big --phase rebuild --rebuild-seconds 75
$big --phase run --seconds 486 --rate 80000 --sessions 6000
```

Three servers with `memory = "128MiB"` and `page_cache = false` shared one otherwise idle 32-core AMD EPYC virtual machine and
one virtual disk, which its host may cache. The clinic was serial. Each figure is one run. The
load's backlog of compaction had gone before the other two commands.

| | 110,000 patients | 1,100,000 patients | The same |
|---|---|---|---|
| Tables on each server | 0.61 GB | 6.5 GB | 6.6 GB |
| The clinic's requests/s, and sessions | 20,000; 1,500 | 20,000; 1,500 | 80,000; 6,000 |
| Time under the clinic | 20 s | 75 s | 486 s |
| Meanwhile | A restart and a rebuild | A restart and a rebuild | Steady compaction |
| Most memory resident in any server | 279 MB | 235 MB | 407 MB |
| View, p50 / p99 | 0.3 / 3.9 ms | 1.0 / 7.7 ms | 0.8 / 5.4 ms |
| Open, p50 / p99 | 1.0 / 6.6 ms | 1.5 / 8.9 ms | 1.4 / 7.1 ms |
| Save, p50 / p99 | 12 / 35 ms | 17 / 48 ms | 16 / 29 ms |
| Longest request | 22 ms | 138 ms | 26 ms |
| Longest write to any store | 4 ms | 5 ms | 10 ms |
| A follower's restart after `kill -9`, until it has caught up | 1.0 s | 1.3 s | |
| A wiped follower's rebuild | 3.5 s, 172 MB/s | 44 s, 150 MB/s | |

In each fifth of the last run, a server flushed 36 to 39 MB, compacted 255 to 362 MB, and ended with no backlog. Left alone for
60 s, the smaller database had a p99 of 2.5 ms for a view, 3.4 for an open and 17 for a save.

With 1,400,000 patients on a RAM disk of a busy machine (189 million nodes, 7.6 GB), no server passed 370 MB, a restart took 0.9 s,
and a rebuild ran at 174 MB/s.

On a busy machine, `larch verify` read 4 GB in 57 s. Of 0.4 GB under the clinic, three full backups took
3.7 to 6.9 s, a further one that copied 0.7 MB took 0.6 s, and a restore of three servers took 9 s.

| `big_database.py --phase load` | Tables | Time | Longest write to any store | Backlog left |
|---|---|---|---|---|
| `--patients 1100000` | 6.2 GB | 265 s | 21 ms | 0.5 to 1.2 GB |
| `--patients 450000 --memory 48MiB` | 2.6 GB | 116 s | 36 ms | 0.4 to 0.9 GB |

Each ran once, on 20 cores of the machine above while the others were in use. After the first, the
cluster was restarted at once, and 30 s of the clinic passed every check with a longest request of 11 ms.
