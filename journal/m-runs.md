# What an M process does in a run

**Problem.** Thirty actions of [real VistA](real-vista.md) waited 2,321 times with awaited calls, and 1,225 times with deferred writes. They read between nearly all their writes, and add to several busy files each,
so no way of letting reads pass got below 458. [Rewinding](rewinding.md) and [the client's run](runs-and-claims.md) remove those waits. This entry is about the layer that joins them to M.

All figures are single runs, 2 ms from the servers, on 32 cores with a load of 55 to 115. A trip then took 4 to 22 ms. So trust the counts, and the ratios within a row, and not the times.

## Results

Waits are counted from `LARCH_RUN_LOG`: commits, claims, awaited calls, and reads that took over 1 ms. On a busy machine that last part is too high.

| Real VistA | Awaited | Runs |
|---|---:|---:|
| The thirty, four users in turn, warm: waits, and an action's median | 2,321 | 105 to 123, and 3 |
| Of those, commits and claims | | 59 |
| The first round, with cold agents | | 600 to 700 |
| 29 of them, two users, ms. A file takes 132. | 12,058 on 0.7.0 | 1,206 |
| `IX^DIK` of 2,000 encounters, against a file's time | | 4.0 to 4.9 times |
| Cancelled, of 64, by 16 users with no `--restart-all` | 1 | 64 |

The 2,321 were counted from traces. In the timed row, the load changed: a trip took 3.5 ms for 0.7.0, and 10 for runs.
The 29 gave the same answers and 7,654 changed nodes as a file. An action is nearly always one lost try, one claim and one commit. What is left is reads of records that no cache has.

## What each rule gains by itself

| Rule | Load | Without | With |
|---|---|---:|---:|
| An unshared `$INCREMENT` stays in the run | Eight loops that each append to their own list, a second | 324 | 228,000 |
| A guess may begin a run | The thirty: waits | 111 | 105 |
| A transaction with no list holds its output back | A cancellation alone: commits, claims and awaited calls | 31 | 2 |
| A run ends at a lull, soon after a refusal | A busy lock and then 20 ms of computing, against awaited calls' rate | 0.68 | 0.92 |
| | 20 ms of computing, and then the lock | 0.67 | 1.6 to 2.2 |
| | A busy node is read, and then 10 ms of computing | 0.49 | 0.64 to 0.80 |
| | Its price, in the thirty's commits and claims | 60 | 62.5 |

The second gain is within the noise. The rule stays because the claim then brings the header, but it could go.

## Choices

**Leaving the library.** No frame may own memory at a checkpoint or a rewind, yet the need for either shows deep in a call. So the call throws `Runs::Leave`, and the hook at the library's edge does the work and calls again.
Rewinding from inside would have leaked a few strings each time, for the life of the process.

**`MERGE`.** I first sent its sets into the run one by one, and forbade a cut in between. An error then left half a copy, where awaited calls leave none. Now it collects its group as before, and the run takes that whole. So only transactions need a rule against cuts.

**A lull, instead of a mark and a window.** The model had a second checkpoint before the first stale read, and a cut after the last busy unlock. Both keep computing out of a turn.
A lull does that with no second checkpoint, where the computing has no writes in it. It doesn't help an action that writes all the time, such as a registration. The mark was never used, and [has been deleted](when-runs-pay.md#batch-jobs).

**One commit at a time.** In the re-index, a run computes for about 55 ms and waits for 25. A tight loop of kills and sets computes for 10 ms and waits for 30, most of it for the servers' 10 µs an update.
Going on during the commit would gain at most a third in either, and would need a run to read through its unanswered predecessor. It was not built.

## Transactions: three tries to get it right

VistA cancels an appointment under a `TSTART` with no list, writes messages inside it, and takes about 20 locks. A conflict that M can see is an error there.

| | Cancelled, of 64 | Median, s |
|---|---:|---:|
| A transaction that finds a lock taken is awaited, with a checkpoint that lasts 2 s after its first output | 10 | 4.8 |
| It waits for that lock before its `TSTART`, and stays a run. No claim is given up for its long queue. | 64 | 1.3 |
| The same, with a load of 110, four times | 1 to 12 | 6.9 to 9.3 |
| The same, but it also waits 5 s in advance for `LOCK +x:0`, three times | 28, 29, 64 | 2.5 to 6.7 |
| **Instead, the checkpoint outlasts queues and lock timeouts**, three times, with a load of 70 | 64 | 1.0 to 1.2 |
| The same, with every transaction forced to be awaited | 64 | 5.3 |

An awaited transaction holds its locks for many trips, so every other finds them taken, and is awaited too. I twice took a passing run for a cure. Waiting in advance makes that state rarer,
but TaskMan's `LOCK +^%ZTSK(-1):0` has no time to wait in, and one slow first try can start it. So the fallback itself had to be right. It is still five times slower, and lasts for as long as the overload does.

## What is still slower than awaited calls

Of 17 small contended loops by eight processes, nine were quicker with runs, three the same within 5%, and these slower:

| | Against awaited calls' rate |
|---|---:|
| A busy node is read, something is written, and then 10 ms of computing | 0.76 |
| One write between two barriers | 0.82 to 0.89 |
| Two processes that poll for each other's write | 0.86 |

A loop of bare `$INCREMENT`s of one counter, which makes no run at all, gave 0.87. So the last two rows may be noise. `bench/m_shapes.py` has loops of these kinds.

## What the clock can tell

A program may read the time after a write that has yet to apply. In a prototype, ending runs at the clock, even only under a lock, turned the thirty's 35 runs into 162. So the difference stays, [narrowed](clock-after-a-write.md).

## As the default

With runs on, M's deferred writes went: they saved half as much, and a lost write ended the process. Two things stayed.
`--restart-all` is VistA's only remedy where a process can't be rewound. What a grant brings also serves native clients, which make no runs.
[A count of trips](what-a-grant-brings.md#after-runs) shows that its learnt habits still pay.

A bare `TSTART` lost its checkpoint, and so could raise `TRESTNOT`, in three needless ways:

- The `stat64` near a process's start was `TSTART` itself loading the global directory. That, and opening its only region, now come before the checkpoint.
- Output to a socket or to a job's standard output is now held back too. Other files aren't. Bytes can be lost on their way through a socket, but a commit without its line in the program's own log is an outcome that a local file never gives, whereas `TRESTNOT` is one that it does.
- Any time limit made the terminal's flush timer count as a signal. Now only one that is due does.

The wait in advance for a lock made `LOCK +^A:1` take 2 s to fail. Taking it off the `LOCK`'s own timeout would show a program that reads the clock a timeout that ended early. So the wait is a quarter of the timeout.
Sixteen users then cancelled 64 of 64 appointments in a median of 2.6 s, against 3.2 s with the whole, side by side at a load of 100.
