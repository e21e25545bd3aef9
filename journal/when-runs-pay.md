# When runs pay

**Problem.** No load may be slower than on 0.7.0, yet 7 of the 19 shapes of `bench/m_shapes.py` ran at 0.4 to 0.8 of awaited calls' speed, and a process with 100 MB of strings at 0.2.
A re-index took 12.5 times a file's time, and a process 1.5 to 1.9 times the memory.

## The causes

`LARCH_RUN_LOG` showed that nearly every losing shape's runs saved no trip.

| Shape | Awaited | In runs |
|---|---|---|
| A copy of a busy node | A read and a write | A claim and a commit, which also holds up the node's writers |
| A busy lock over output | The heir is granted it early | An unlock in a commit is handed on only once it has applied |
| A large heap | One write | One commit. Each MB of strings also warms 512 pages, with its share of the collection, at about 6 µs each. |
| A `MERGE` of 1,000 nodes | The servers copy them | 1,000 sets travel |
| A batch job reads a busy node | Writers never wait | They wait out each turn |
| A transaction, then computing | | No lull was timed after `TCOMMIT`, so the computing was done in the turn. That was a plain bug. |

| Option | |
|---|---|
| A rule for each shape | Each is small, but the next shape would need another. Kept only for `MERGE`, whose limit now follows the trip's time, and for lulls. |
| Learn by the place in the program | FileMan takes every lock at one place. Not built. |
| Keep a large heap's pages warm | It saves the faults, but the process has its memory twice. Not built. |
| **A ledger of trips saved, against checkpoints, lost tries and turns** | It needs no knowledge of the shape. |

After eight unpaid runs in a row, the process awaits as many calls between two barriers as those runs had. One more call ends the pause, and doubles the eight, so a mixed session soon stops pausing.
A pause lasts for 64 such stretches, doubling to 1,024.

**Two first attempts failed.** The ledger charged for a checkpoint after taking it, so a large heap was still saved at each probe. Now the count of page faults prices it beforehand, and calls are awaited until runs would have saved that much.
And contention went into the same debt as memory, which a batch job paid off with its next few calls.

Actions a second, 2 ms away. The first two columns are single runs of 2 s on an idle 32-core machine, at "Wrap long lines in two tests", before those two cures. "Before" is [the earlier ratio](checking-runs.md) to awaited calls.

| Shape | 0.7.0 | First ledger | Ratio | Before |
|---|---:|---:|---:|---:|
| A stamp under a busy lock, over output | 144 | 132 | 0.92 | 0.49 |
| A busy lock over output | 237 | 220 | 0.93 | 0.70 |
| A copy of a busy node | 159 | 134 | 0.84 | 0.56 |
| A `MERGE` of 1,000 nodes | 146 | 147 | 1.01 | 0.62 |
| A transaction, then 20 ms, beside `--no-runs` | 139 | 176 | 1.27 | 0.76 |
| One write, then output | 374 | 352 | 0.94 | |
| A count with no lock, by eight | 936 | 784 | 0.84 | |
| `$INCREMENT` and a record, by eight | 890 | 764 | 0.86 | |
| Writes of a node that batch jobs read | 554 | 114 | 0.21 | 0.40 |
| Counts beside batch jobs that count | 75 | 50 | 0.67 | |
| 50 MB of changing locals | 320 | 226 | 0.71 | 0.60 |
| 100 MB of strings | 277 | 163 | 0.59 | |

With `pagemap`, as on Linux 6.1, the last two were 0.75 and 0.58 of `--no-runs`. So the way of finding pages is not their cause.

After the two cures we had only a machine with five times as much work as cores, where a trip took about 20 ms. These are medians of three turns of 6 s, and differ by half from noise alone.

| Shape | 0.7.0 | `--no-runs` | Runs |
|---|---:|---:|---:|
| A count with no lock, by eight | 96 | 94 | 100 |
| A copy of a busy node | 19 | 16 | 17 |
| Writes of a node that batch jobs read | 74 | 89 | 35 |
| Counts beside batch jobs that count | 11 | 17 | 34 |
| 50 MB of changing locals | 42 | 59 | 91 |
| 100 MB of strings | 41 | 61 | 60 |

The log shows that the last takes no checkpoint of its heap at all. With such long trips the third's batch jobs gained more than they were charged, so a long turn is now charged for its trips too.
**It still loses:** 0.81 and 0.57 of `--no-runs`, in two such measurements of 5 s, which include the time until the jobs pause. The fourth then gave 1.07 and 0.82. The final rules have not been timed on an idle machine.

**Why it loses.** Over 20 s the jobs never paused. Each run was refused, and then had a turn for its whole 50 ms, since a call every millisecond leaves no lull. Those were 14.5 turns a second, and each of the three writers got about one write between two.
A turn spared its job 47 trips, which the ledger takes for a gain once a commit lasts over about 6 ms. So the writers made 46 a second, where `--no-runs` made 143, and 29 against 46 at 20 ms.
These are medians of three, on a 32-core machine that ran three such benchmarks and one more load at once.
A job that keeps losing should have had turns of 5 ms. But these read `$ZUT`, whose deadline came just before the run's own, so no run counted as having fallen due. Now it does. At 6 ms, on a busy machine, the writers went from 94 a second to 168, where `--no-runs` made 205 (medians of three).

**One slow turn paused a clerk.** On 300 machines the slowest saves made 34 awaited calls each. We found it again among 800 sign-ons on a starved host, once the log said why a call is awaited.
A process's first commit took 500 ms, so that was its trip, and a turn that fell due was charged eight of them. That counted as hundreds of unpaid runs, and its next hundred calls were awaited, with real locks on headers.
Now only processor time makes one turn count as several, and a pause needs at least two.

## Batch jobs

A tight re-index's run of 3,072 updates took this much processor time, in ms on a busy machine: 13 in the process, 6.5 in the agent, 3.5 on the leader's core thread, 1.5 to apply and 4.5 to store. The link adds 3.

**Commits don't overlap, and the second checkpoint is deleted.** Going on during a commit could at best turn 13 + 19 into 19. But an agent revokes the copies of whatever is being written, so a job that reads near its writes would wait at once,
unless a run could read through its unanswered predecessor. And each mirrored state and the private nodes' undo log would need two generations. We cut the work for each update instead.

| Change | Alone |
|---|---|
| The agent patches a range once for each commit. It had copied the range for each update, and dropped it after 64. | A loop that reads and writes: 293 misses in 11 runs became 14 in 31, and 7,600 records a second 22,000, on a busy machine |
| A large commit enters the sketch only where that knows something | A fifth of the agent's time, by a profile |
| A commit's spans are merged. Two sorted halves had driven `std::sort` into heapsort. | Not measured alone |
| A B+ tree for a run's writes, and a repeated read is noted once | The process's time for the hospital's re-index: 37 to 32 ms |

The hospital's re-index of 500 records went from 5,430 to 5,560 to 6,080 records a second, in three idle runs. That is 7.0 to 11.4 times a file's time, but only because the file's own rate varied from 40,500 to 63,600. The goal of 8 is not reliably met.
Tight loops make 150,000 writes, or 49,000 records that read and write twice, a second: 10.7, 11.4 and, for a re-index, 7.9 times a file's time, though the loop's own reading of the clock slows the file.

**One re-index in several ran at a tenth of its speed.** Each write spends 4 ms of a file's allowance for wide fills, and a job that misses on each record writes twice in each 3 ms. So once the allowance was spent, only a slow trip let it recover.
Now eight records in rising or falling order earn a wide fill regardless. On a busy machine the job had missed 16 to 42 times before it escaped, and now misses 10 or 11 times. The full tenfold loss needs steady trips, so we saw it only once, and infer that this was its cause.

## Cached reads

In ns with M's loop, as the quickest of 150 batches of 2,000 on a busy machine. The goal is 2.5 times a file's. The change is a search of the next 16 nodes before the whole range.

| | A file | Before | After |
|---|---:|---:|---:|
| The next record | 145 | 334 | 313 |
| Scattered records | 489 | 484 | 500 |
| `$ORDER` | 175 | 386 | 352 |
| `$DATA` | 126 | 276 | 247 |
| The next record, in a run | 145 | 620 | 616 |
| Twenty nodes again and again, in a run | 146 | 548 | 539 |

So a read in a run misses it. The extra 300 ns are spread over the overlay, the read's span and what guessing remembers. Noting a repeated read once saves only memory and the commit's sorting.

## Memory

The old figure counted an image's mapped pages twice. In kB, for one of nine terminals after seven actions:

| | |
|---|---:|
| 0.7.0 | 2,410 |
| With runs, as it was counted | 4,371 |
| Counted once | 3,779 |
| Free memory in the library's heap, which `malloc_trim` gives back | 456 |
| Stack below the deepest frame in use | About 270 |

Both are now given back before a wait for input, at most once a second, and so are the saved copies of a rewritten large heap. The hospital's mix then has 1.82 MB beside 0.7.0's 1.72, and 2.42 beside 1.91 at 20 ms.
Another 400 kB are relocations, mostly of an OpenSSL that the M library never calls. Those remain.

## Mirrors

The library follows the engine in 20 variables, which must go back with it. We left each out in turn, under 5,000 rewinds at random instants of `mirrors.m`. **No output ever changed**: most are written again before they are read, unless a signal comes in between.
So comparing output can't guard them. `test_gtm_mirrors.py` instead compares the library's static bytes at each rewind, and fails for any variable that has changed and isn't on a short list. That also catches one that is added later and forgotten.

It catches 10 of the 20. Four lie on the heap, where it can't see them: `unfinished`, `running`, `prepared_error` and the final event.
The other six never differed: `hidden_locks`, `is_opening_database`, `has_lost_terminal`, `owes_event`, `region_before_error` and `shown`.
