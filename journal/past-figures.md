# Figures that the manual once had

[Today's](../docs/figures.md) replaced them. [Past comparisons](past-comparisons.md) has those against other systems.

## The hospital, before 0.8.0 was finished

Clients are 2 ms from the servers, on an idle 32-core AMD EPYC virtual machine, with `--rounds 1 --seconds 6 --crowd 128`. A trip took 2.9 ms. Only Larch waits for a disk: the file and GT.CM keep no journal.

| | A local file | GT.CM | Larch 0.7.0 | Larch |
|---|---:|---:|---:|---:|
| The thirty actions, ms | 84 | *62,000* | 5,929 | 357 |
| Their trips, and the median action's | | *10,800, 169* | 2,134, 44 | 107, 2.9 |
| The mix: a view's p50 and p99, ms | 1.2, 5.0 | *1,030, 1,710* | 12, 30 | 10, 35 |
| An open's | 0.6, 0.9 | *280, 590* | 8.8, 22 | 4.2, 18 |
| A save's | 2.5, 7.9 | *2,400, 34,000* | 137, 507 | 24, 88 |
| Those three p99s, in trips | | *282, 98, 5,600* | 10, 8, 178 | 12, 6, 27 |
| A save's p50 and p99, 20 ms away, ms | | | 1,175, 9,843 | 52, 131 |
| Contended `vital`, `visit` and `phone`: most a second | 3,300, 1,300, 1,600 | *21, 5, 21* | 62, 54, 46 | 749, 245, 893 |
| Their p99 at half of that, in trips | | *295, 975, 147* | 88, 183, 80 | 9, 23, 9 |
| Adds a second to one file | 4,277 | *22* | 68 | 1,161 |
| The crowd's saves a second, and their p99 in ms | | | 65, 6,187 | 750, 588 |
| Tasks a second | 5,322 | *9.2* | 14.5 | 414 |
| Re-index: records a second | 68,000 | *21* | 49 | 6,653 |
| Posting: records a second | 28,000 | | 81 | 6,026 |
| Cold report: records a second | 22,000 | *35* | 444 | 5,420 |
| A process's memory (PSS and its saved image), MB | 1.0 | *1.2* | 1.7 | 2.6 |

Larch's thirty are the medians of three runs of two rounds, which took 350 to 385 ms. Its steady loads ran for 4 s, and its crowd had 256 users. Its memory, and its mix at 2 ms, were measured without tips.
The rest are single short runs, so a p99 of the mix is one of its two or three slowest actions. The row for 20 ms has `--terminals 40 --rate 10 --seconds 15`. The file's steady loads ran for 4 s, and its contended rates are from a separate, longer run.
*Italic* figures are from a machine that other work kept busy, where a trip took 6 to 7 ms. GT.CM kept up with only 28 of the mix's 46 actions a second. Compare builds within one run.

## Speed through each client

These are of release 0.6.0, and the changelog says what has changed since. They are for one program that makes one request at a time, with three servers and the agent on the same machine.
It had 32 AMD EPYC cores, and other work kept its load between 20 and 55, so runs differ by up to a factor of two. Over a network, add a round trip to each uncached read and each write.

### Each primitive

From `bench/primitives/run.py`, in µs: the median of seven rounds' means. Values are 40 bytes. The reads are of a
200-node chart that is in the cache. The first table has the medians of three runs, and the second is one run. "GT.M" has the library, and "GT.M, file" is a local database with no journal.

| Primitive | C++ | Python | asyncio | GT.M | GT.M, file | OMI |
|---|---:|---:|---:|---:|---:|---:|
| get | 0.50 | 1.15 | 1.19 | 0.60 | 0.20 | 27 |
| data | 0.52 | 1.05 | 1.23 | 0.70 | 0.16 | 29 |
| order | 0.45 | 1.48 | 1.56 | 1.17 | 0.11 | 26 |
| query | 0.51 | 1.55 | 1.27 | 0.93 | 0.19 | 28 |
| walk of 100,000 nodes, each | 0.42 | 0.63 | 0.85 | 2.26 | 0.26 | 65 |
| set | 428 | 392 | 406 | 449 | 0.21 | 535 |
| increment | 406 | 439 | 435 | 449 | 0.48 | 557 |
| merge of one node | 473 | 432 | 421 | 473 | 0.79 |  |
| kill | 473 | 415 | 379 | 469 | 0.21 | 507 |
| lock and unlock | 775 | 761 | 1,132 | 1,102 | 0.37 | 1,007 |
| atomic, 20 sets | 515 | 488 | 972 |  |  |  |

With `--no-cache`, every read goes to a server.

| Primitive | C++ | Python | asyncio | GT.M | OMI |
|---|---:|---:|---:|---:|---:|
| get | 44 | 40 | 59 | 49 | 86 |
| data | 44 | 39 | 55 | 45 | 78 |
| order | 46 | 42 | 46 | 42 | 83 |
| query | 48 | 46 | 47 | 38 | 108 |
| walk of 100,000 nodes, each | 0.38 | 0.74 | 0.85 | 117 | 210 |

- C++, C, Python and GT.M answer a cached read inside the process. OMI asks the agent over loopback each time.
- A write costs a commit on two disks, whichever way it comes. Twenty in one atomic group cost little more than one.
- asyncio hands each write and uncached read to the client's thread and back. Since release 0.8.0 such a read takes about twice as long as above.
- Plain M and OMI have no pages or atomic groups, so they walk node by node. OMI has no merge.

### Loading and extracting

Two million nodes, the median of three runs, with other work keeping the load near 45. Since release 0.7.0 an extract takes twice as long.

| Command | Nodes a second |
|---|---:|
| `larch load` | 559,000 |
| `larch extract` | 1,580,000 |

```sh
seq 2000000 | awk '{ printf "^BIG(%d,\"field\",%d)=\"value %d^3160101.1234^some text here\"\n", $1 / 20, $1 % 20, $1 }' > big.zwr
time larch load big.zwr
time larch extract ^BIG > /dev/null
```

## Heavy uses beside a bystander

No legal request, dead client or thin link should stop other people's chart edits. One command tries the uses that come closest. Each case gets a fresh
cluster of three servers on this machine. Beside it a *bystander* locks, reads, writes and unlocks a chart of its own, with 2 ms between edits.

```sh
/usr/bin/python3 bench/stalls/run_stalls.py --list
/usr/bin/python3 bench/stalls/run_stalls.py                        # every case, at its size and at ten times
/usr/bin/python3 bench/stalls/run_stalls.py listings --scale 1     # one case
```

A case fails if the bystander waits over 100 ms longer than its link needs, if the leader changes without cause, or if an answer is wrong. To add a case, mark a function `@case` in a file named `*_cases.py`.

The figures are the bystander's longest wait in one to three runs, on 32-core virtual machines that were mostly busy with other work. **Bold ones fail.** Those were rare waits, whose cause is not known.

### Locks and sessions

These are of release 0.8.0, but for `to_dict`. Locks says how this work is bounded.

| Case | Size | Longest wait, ms |
|---|---|---:|
| `long_locks_expire`, `unlock_all` | 120,000 locks of 900 bytes | 42, 31 |
| `many_locks_expire` | 1,980,000 locks | 55 |
| `sessions_expire` | 6,000 sessions | 62 |
| `deadlock_search` | 100 sessions above 200,000 locks | 17 |
| `nested_waits` | 1,000 sessions | 24 |
| `lists_in_turn` | 15,000 lists | 26 |
| `sharers_above_lists` | 3,000 of each | 31 |
| `busy_ancestor` | 500 sessions | 24 |
| `listings` | 1,980,000 locks | 32 |
| `to_dict` | 20,000 sessions | 87 |

With 1,980,000 locks a server restarts in 6 seconds, and `larch locks` takes 7 seconds to list them all.

### Links and large values

These are of release 0.6.0. The network says how small calls pass large ones.

| Case | Size | Longest wait, ms |
|---|---|---:|
| `large_values` | 16 writers of 1 MiB | 58 |
| | 160 writers | 67 to **108** |
| `thin_clinic` | 1 MiB written and read ten times, on a shared link of 5 Mbit/s | 87 |
| `thin_servers` | 20 groups of 1.9 MiB at 40 Mbit/s, where the link needs 797 ms | 806 to 812 |
| `distant_leader` | 300 ms from its followers, until it gives way | 1,161 |
| `odd_names` | One server's name takes 30 s to resolve | 7 |

### Merges and kills

These are of release 0.6.0, and [the journal](stalls-of-0.6.0.md) has other sizes. Big trees says how this work is bounded.

| Case | Size | Longest wait, ms |
|---|---|---:|
| `save_during_merge` | Saves inside a running merge of 10 million nodes, which took at most 10 ms | 7 |
| | A kill of that merge's source, which took 18 s | 27 |
| `chart_merges` | 40 terminals merge 10,000 or 20,000 nodes each, up to 785,000 a second in all | 27 to 45 |
| `many_kills` | One group kills 4,000 subtrees of 2,000 nodes | 32 |
| `scratch_tables` | Subtrees of 3,000 nodes come and go for 15 minutes | **167** |
| `huge_kill` | 2 GB, whose space was free within 10 s | 22 |

## On many machines

Three servers carried the clinic's peak from 300 machines and from 1,000, with every answer right. Each row is one run of release 0.6.0, of 10 to 20 s.
[The journal](past-machine-runs.md#release-060-against-its-goals) has every run.

- The servers are 8-core AMD EPYC virtual machines on shared hosts, with `memory = "8GiB"` and `packet_budget = 20000`. One on a calm host was chosen to lead.
- Each client machine has one core, one agent and one part of `larch bench clinic`.
- The database starts with 35 million nodes, or 1.4 GB. Packets pass through tunnels that use the machines' own cores.

### The peak on 300 machines

6,000 sessions make 80,000 requests/s, or 96,000 from as many `mumps` processes. An awaited save has 23 writes and lock calls, or 33 in M.

| p99, ms | View | Open | Save | A trip's median |
|---|---:|---:|---:|---:|
| Awaited | 8.0 | 16 | 235 | 3.4 |
| Deferred | 8.7 | 9.7 | 26 | 3.2 |
| M, awaited | 10 | 12 | 147 | 3.5 |
| One server down, awaited | 10 | 13 | 189 | 3.5 |
| One server down, M, awaited | 23 | 25 | 436 | 5.0 |
| Deferred, 20 ms further away at 20 Mbit/s | 54 | 51 | 122 | |
| Awaited, the slowest of three other mixes, `--mix 21` | 56 | 54 | 503 | 3.3 |
| Awaited, from 997 machines, in a slow spell of the hosts | 69 | 80 | 570 | 7.3 |

An awaited save's p99 follows the hosts, since a slow spell slows all of its calls. Otherwise the limit is the leader's packets: each edit of a hot definition recalls it from hundreds of agents.

At ten times the peak, with deferred writes, the leader sent its whole packet budget, and a save's p99 was 155 and 248 ms in two runs. Cached reads didn't then wait for deferred writes, as they now must, so expect more.

### Failures at the peak

The saves are awaited, and a clinic is eight machines. The plot leaves out the clinics that were cut off.

![Waits and requests/s through a series of faults on 300 machines](images/faults-on-machines.png)

| Second | Fault | Longest view, open or save | p99 back after | Sessions lost |
|---|---|---|---|---|
| 21 | The leader loses power | 1.15 s | 2 s | 0 |
| 38 | An operator moves the lead | 0.36 s | | 0 |
| 48 | The leader is cut off for about 10 s | 1.23 s | 2 s | 0 |
| 51 | An agent whose 400 `mumps` processes hold locks is killed | 0.29 s | | Those 400. Their locks were free 10.1 s later. |
| 72 | A clinic is cut off for about 5 s | 7.6 s in that clinic, and 0.55 s elsewhere | | 0 |
| 84 | A clinic is cut off for about 15 s | Elsewhere, 0.20 s | | That clinic's 160 |

The recovery depends on the hosts that are left. On 1,000 machines a leader's loss cost no session, and the longest action took 1.76 s. But the p99, which had been 100 to 150 ms, stayed at 400 to 640 for the remaining 15 s, since the only follower's host was starving it.

## A thousand agents, on 0.8.0

Followers then granted leases of their own. [Every run](machines-0.8.0.md) is listed elsewhere.

These rows have 20,000 sessions on 1,000 agents, which share forty 8-core machines. Eight replicas stand beside the two voters. One request in forty or fifty writes or locks (`--edit-share`), and C++ defers its writes.

| Requests/s | Trip, ms | p99 of view, open, save: ms |
|---|---:|---:|
| 5.0 million from M, with `packet_budget = 20000` | 4.5 | 59, 73, 235 |
| Without it, still catching up after a sudden start | 5.4 | 8,200, 8,200, 870 |
| 2.0 million from C++ | 4.1 | 23, 33, 159 |
| An untuned mix, whose views all write | 2.9 | 124, 60, 344 |
| 0.8 million, with 50 hot edits a second | 3.3 | 38, 43, 120 |
| 2.1 million from M, on only 20 agents, with seven replicas | 5.8 | 42, 61, 2,483 |

Those 20 agents carried 4.3 million when offered 5. With no replicas, the two voters carried 1.5 million.
After a leader was killed, the p99 was back in 2 s at 0.8 million, but 10 s at 2 million. No session was lost.

## Stalls of 0.6.0

`tests/rig/stalls.py --trials 10` measures stalls on real processes on one machine: three servers and four agents under the clinic load, with warm caches. A trial's figure is the
longest call of four clients that lock, read and write in a loop, from just before the fault until 3 s after it. These are of release 0.6.0. The machine has 32 AMD EPYC cores, and
with its other work had a load average of 13 to 30. The fault rig gives stalls on separate machines.

At the peak of 80,000 requests/s and 6,000 sessions:

| Fault | Target, ms | Least | Median | Longest |
|---|---|---|---|---|
| None | | 2 | 5 | 10 |
| The leader is killed | 1,000 | 326 | 569 | 571 |
| The leader is frozen | 2,000 | 327 | 358 | 574 |
| The leader hands over | 100 | 4 | 6 | 16 |
| The leader is stopped cleanly | 100 | 5 | 10 | 98 |
| A follower is killed | 100 | 3 | 6 | 11 |
| A follower is frozen | 100 | 3 | 4 | 14 |
| Every server is killed and loses its witness: the wait beyond the outage | | 1,447 | 1,836 | 2,264 |
| An agent is killed: the wait of a write to what it had cached | 1,000 | 142 | 309 | 466 |
| An agent is killed: from its client's last ping until 400 locks are free | 10,000 to 11,000 | 10,132 | 10,133 | 10,135 |

With `--crowded --busy 32 --rate 10000 --sessions 600`, which adds a packet budget and 32 busy agents:

| Fault | Target, ms | Least | Median | Longest |
|---|---|---|---|---|
| None | | 10 | 15 | 65 |
| The leader is killed | 1,000 | 323 | 568 | 573 |
| The leader is frozen | 2,000 | 330 | 569 | 573 |
| The leader hands over | 100 | 9 | 13 | 72 |
| A follower that carries a timed agent is killed | 100 | 50 | 65 | 73 |
| That follower is frozen | 100 | 77 | 84 | 88 |

The agents of a lost follower stall for 60 ms and a new attachment, and are called back 0.25 ms apart at a budget of 20,000. So **the target is missed on a very busy machine, and with
more than about 100 agents behind one follower**. An agent stalls for about a second if it chose that follower itself, or if its own connection to the leader has broken since it was sent away.

## Transactions

`bench/transactions/measure.py` runs three servers and eight agents on one 32-core AMD EPYC virtual machine, with 2 ms between each two. A trip took 3.1 ms. These are medians of three runs.

| | |
|---|---|
| A commit of 50 writes, 1,000 reads and 5 locks | 1.22 trips, in one run where a trip took 2.6 ms |
| The same, if it must recall | 6.4 ms, or 2.1 trips |
| A cached read from C++, in a transaction and outside one | 1.05 and 0.52 µs |
| Eight machines that each read and set one node | 356 commits/s (292 to 358), with a p99 of 30 ms, and none took over two tries |
| The same by 64 sessions | 343 commits/s |
| A commit of 100,000 short sets, and a bystander's longest wait | 282 ms, and 56 |
| The same with 64 MiB | 999 ms, and 44 |
| The same with 100,000 kills | 842 ms, and 1,004 |

`bench/transactions/transfers.py` moves money among 100,000 accounts on the same links, beside PostgreSQL 18.6 at `SERIALIZABLE` with a synchronous standby.

| Commits/s | 16 sessions | 256 sessions |
|---|---|---|
| Larch: two gets and two sets | 2,060 | 17,800 |
| PostgreSQL: the same, statement by statement | 980 | 6,460 |
| PostgreSQL: the same in a procedure | 2,990 | 10,600 |
| Larch: two adds | 5,710 | 37,800 |
| PostgreSQL: one `UPDATE` | 3,010 | 12,600 |

From M, with awaited calls, 1,000 cached reads and 50 sets commit in 4.3 ms, where one set takes 2.6, and eight machines commit 385 times a second to one node (`bench/m_transactions.py`, 2 ms away, 32-core AMD EPYC).

## The feed of changes

One run of `bench/changes/feed.py`, with three servers on a busy 32-core virtual machine:

| | |
|---|---|
| From a write's start to its arrival, idle | 57 ms in the median, and 67 at most |
| The same, beside the clinic's 80,000 requests/s | 22 ms, and 64 at most |
| Changes a second, for one `larch changes` or Python reader | 480,000 and 450,000, where `larch load` wrote 280,000 |
| Nodes of a merge listed in a second | 2.2 million |

Recording costs a saturated applier under a tenth of its rate. The clinic's waits stay within their usual spread.

## Rewinding

A checkpoint or a rewind takes about 0.4 µs for each page that the program has changed of late (`bench/rewinding.py`, AMD EPYC, Linux 7.3). In VistA a checkpoint takes 250 µs.
Before Linux 6.7, or where `userfaultfd` is forbidden, as in Docker by default, finding those pages adds 0.15 ms in VistA, and more in a larger process.

## Against other systems, on 0.8.0

The same C++ code drives ZooKeeper 3.8, PostgreSQL 18, etcd 3.5 and Valkey 9, which are tuned and have no TLS. All wait for two disks. Each row ran only the peer that is known to do it best.
Larch ran six times, of which four were on hosts that kept its cores waiting. A * marks a peer's figure from such a host.

| 2 ms apart | Larch, on a quiet host | Its worst run | Best peer |
|---|---:|---:|---|
| View: p99 ms | 4.1, 4.3 | 12 | ZooKeeper 654 |
| Open: p99 ms | 4.3, 5.2 | 15 | ZooKeeper 587 |
| Save, awaiting each call: p99 ms | 71, 73 | 180 | ZooKeeper 151 |
| Save, with [deferred writes](../docs/performance.md#deferred-writes) | 16, 16 | 56 | PostgreSQL, pipelined, 46* |
| Save from unmodified M, of 33 calls (three runs) | 17, 17 | 17 | |
| Hand-overs/s of a hot lock | 205, 168 | 139 | PostgreSQL 91* |

| With no added delay | Larch, on a quiet host | Its worst run | Best peer |
|---|---:|---:|---|
| Clinic requests/s, with a p99 within 5 ms | 403,000, 410,000 | 31,000 | ZooKeeper 93,000 |
| Single reads and writes of hot records, likewise | 181,000, 125,000 | No load passed | ZooKeeper 86,000* |
| Durable writes/s | 343,000, 323,000 | 149,000 | ZooKeeper 96,000* |
| One durable set: p50 µs | 401, 410 | 2,064 | ZooKeeper 737* |
| One cached get: p50 µs | 0.66, 0.64 | 1.1 | Valkey 80* |
| Hand-overs/s of a hot lock | 1,547, 1,634 | 293 | PostgreSQL 587* |

The fixes of 0.9.0 cost about 8% of those durable writes, and up to 19% where the servers have more cores. [The journal](cost-of-0.9.0.md) has the alternate runs.

Larch wins least where no cache helps, and its spinning threads suffer on a host that is short of cores. Give servers 8 cores: with 4, floods of uncached reads and writes go 4 to 11% slower than on 0.7.0, and on a busy host one pair of runs differed by 20 to 47%.

## Through each client, on 0.8.0

Medians in ms, 2 ms from the servers.

| | M | Python | C | C++ | `larch` |
|---|---:|---:|---:|---:|---:|
| A transaction of one node | 2.9 | 2.9 | 2.8 | 2.8 | |
| Of 1,000 | 14 | 18 | 15 | 14 | |
| Of 100,000 | 1,650 | 1,280 | 980 | 930 | |
| Set 32 KiB | 5.5 | 5.6 | 5.8 | 5.6 | 25 |
| Get it again | 0.08 | 0.09 | 0.02 | 0.06 | 19 |
| Set 1 MiB | 25 | 25 | 23 | 25 | 51 |
| Get it again, which no cache answers | 9.4 | 9.6 | 9.8 | 9.6 | 35 |
| Load 100 nodes | 4.6 | 4.0 | 3.8 | 3.7 | 23 |
| Read them from the feed | | 19 | | 19 | 28 |
| Load 200,000 | 2,000 | 830 | 520 | 430 | 330 |
| Read them from the feed | | 740 | | 230 | 910 |
| Walk or extract them | 320 | 190 | 150 | 170 | 320 |
