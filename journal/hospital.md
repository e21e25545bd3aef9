# A benchmark with the shape of VistA

## The problem

[The M clinic](m-clinic.md) said that a save takes 30 trips. Then thirty actions of real VistA were traced on 0.7.0, and took 8.6 s where a local file took 0.2. Registering a patient took over 400 trips.
The clinic had one header, no audit file, no task queue and no batch job, and made its writes under the patient's lock. In the traces 55% of writes lie under no lock that the writer holds,
an action adds to several files, and 13 queued tasks make 28% of all writes. A design that was tuned on the clinic would have missed all that, as deferred writes did.

## Options

| Option | Why not, or why |
|---|---|
| Run VistA itself | Its code can't be in this repository or in CI, and it has no checker. It is [run by hand](real-vista.md). |
| Replay the traces | They hold no values and no logic. A replay can't take another path after a conflict, which is what contention is. |
| Grow `larch bench clinic --mumps` | Its C++ has a second copy of each routine's logic, to know each answer. That was 155 lines for one save. And it ties the benchmark to one release's program. |
| A small file manager in M, with a driver that needs nothing of Larch | Chosen. The reads come about as real ones do: from a dictionary, parameters and subscribers. |

**GT.M is the oracle.** A screen has a checksum of all answers that other users can't change, and short statements of the rest: which record it added, which number it took, which orders it saw.
Each terminal's lines are replayed alone on a local file, and the checksums and the new records must match. So the checker knows the files' layout, and nothing of what an action does.
The replay also times the program's own computing. I rejected the process's CPU time for that, since it would excuse whatever a database's library computes.

The test damages a sound run in 22 ways, and each gets its own complaint. The checker can't see a stale read that changes neither a screen nor the data, such as the probing of a record's number.

## The shape

Reads and locks are GT.M's own counters on a local file. A trigger on each global compared every write with `ZSHOW "L"`. Trips are of 0.7.0 with a 20 ms link, where noise matters little: time beyond computing, over the trip.
The traces' trips are their requests that took 1.5 ms or more, 2 ms away. I chose the counts of subscribers and of list entries to fit reads, writes and locks. **Trips weren't fitted,** so they test the fit.

| Ours / traced | Reads | Writes | Locks | Trips |
|---|---:|---:|---:|---:|
| Register a patient | 3,943 / 3,946 | 300 / 312 | 52 / 44 | 403 / 402 |
| Change an address | 1,199 / 1,221 | 248 / 264 | 51 / 38 | 371 / 350 |
| Write a note | 1,922 / 1,912 | 119 / 118 | 6 / 5 | 104 / 105 |
| Order a test | 444 / 467 | 43 / 46 | 3 / 2 | 53 / 50 |
| Cancel an appointment | 2,492 / 2,471 | 75 / 75 | 9 / 10 | 83 / 101 |
| All 30 | 24,587 / 24,728 | 1,666 / 1,725 | 268 / 266 | 2,180 / 2,225 |

The median is 49 trips in both, and 26 actions are within a quarter of their model. With `--defer-writes`, which shows how often a read follows a write, the thirty took 1,359 trips against a modelled 1,225.
978 writes lie under no held lock, against 943. The thirty make 1,351 writes to `^TMP`.

Where it differs:

- **It computes less.** The thirty take 80 ms on a file. Real ones took 126 to 195 on a busy machine. Whatever holds a header while a program computes will look better here.
- **Its tables are small,** with about 19,000 nodes, and it has six routines where VistA links hundreds. So its processes are small, and a cost for each page of memory will look lower. Check both on VistA.
- **Its batch job is leaner.** The first form looked each field up again for each record, and took 0.2 ms a record on a file, against FileMan's 0.12. That flattered a figure that is a multiple of a file's time.
  Now it takes about 0.015, which is as hard as the quickest real loop that we have seen.
- The clock is `$HOROLOG`, so stamps that go back by under a second go unseen.

## What I got wrong

- At first a flat-out phase ran for a fixed time. A file then made tens of thousands of actions, and their replay took most of the run. A phase now ends at 3,000.
- One median trip served the whole run. On a shared disk it moved by half between phases, and the thirty seemed to take 1,561 trips. Each phase now has its own.
- The mix first spread 150 terminals over 32 agents, whose caches were still cold when it was measured. Now it has 20 to a machine, as the customer does.

## The baseline

[The manual](../docs/figures.md#the-hospital) has the table. 0.7.0 ran three times on a machine of its own, but the host was short of cores for the first two:

| Its cores waited for the host, s | A trip, ms | The thirty, ms | Their trips | The mix's saves, p50 and p99 ms | In trips | Cold report, a second |
|---:|---:|---:|---:|---:|---:|---:|
| 525 | 5.6 | 9,994 | 2,310 | 547, 8,591 | 71, 1,111 | 398 |
| 230 | 4.0 | 9,286 | 2,337 | 412, 6,183 | 80, 1,196 | 420 |
| 0.2 | 2.9 | 5,946 | 2,085 | 140, 1,172 | 47, 395 | 413 |

The manual has the last, which is the hardest to beat. Trips cancel a slow host well for one user, and badly where users queue: the mix is near 0.7.0's limit, so a slower trip fills its queues.

The contended saves, adds, tasks and the re-index have run only on a busy machine, with a trip of 6.4 ms. There one file took an add every 3.4 trips, and the manager sent a task every 24. For VistA those were about 5 and 19.
The re-index took 2,150 times a file's time, and a cold record 0.8 trips. In the same hour the M clinic's save had a p50 of 28 trips and a p99 of 68, where an idle machine gave a p99 of 30.

**GT.CM hung** with 150 terminals and the programs' lock timeout of 3 s. `LKE` showed one client both holding a header's lock and waiting for it, and nothing moved for as long as I watched.
Probably a grant crossed a timeout. With a timeout of 600 s every workload finished and passed, so `--lock-seconds` exists. Its thirty had one user, since it has no cache that another could spoil.
