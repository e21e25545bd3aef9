# The clock after a write

This is how 0.8.0 worked. Since 0.9.0, [such a reading waits](bugs/k7-time-precedes-write.md). Since 0.10.0, `$HOROLOG` [has a deadline instead](the-clock-is-a-read.md).

**Problem.** With awaited calls, `SET ^A=1,T=$ZUT` makes `^A` visible by `T`. In a run the write applies up to 250 ms later. So a reader who takes no lock can see the old `^A` after `T`, and tell a run from awaited calls.

## It can't be closed without a wait

Take two machines that a message needs *d* to cross. A reader on one has `^A` cached, and cached reads cost no trip. A program on the other makes that `SET` at *t*, and reads a true clock at *t* + ε.
Until *t* + *d*, nothing on the reader's machine differs from a history with no `SET`, so it must give the old value. If ε < *d*, it does so after `T`.

So one of three things has to go.

| Give up | Price |
|---|---|
| Reads with no trip | Every read waits. VistA's thirty actions make 24,728. |
| A reading with no wait | The recall has to be answered first, so each reading after a write takes at least a trip. In a prototype, ending runs at the clock even only under a lock turned the thirty's 35 runs into 162. |
| A true clock | The run would show a time in the future, and its commit would have to beat that. But `SET ^A=1,T=$ZUT,^B=1` needs `^A` before `T` and `^B` after it, so both must be unreadable from before a run's first reading until after its last. The run's length isn't known at the first, and a busy header would be shut for all of it. That is also a wait, and a longer one. Not built. |

Whoever takes the program's lock can't tell: [the leader refuses such a run](runs-and-claims.md#the-clock).

## How far it is narrowed

| Reading, after a write or an unlock | Rule | The write is then late by |
|---|---|---|
| `$HOROLOG` | The run falls due a trip before that second ends. In a second's last two trips, the first reading sleeps until the next one. A trip counts as at most 12 ms. | Nothing, unless the commit is slower than that |
| `$ZUT`, `$ZHOROLOG` | It falls due after four such trips, and at least 10 ms. | 10 to 48 ms, and the commit's way |

Neither deadline cuts a transaction, or a run that keeps a lock of its own: that lock would be held for trips, by every process at the turn of each second. There the bound is still 250 ms, or the transaction's length. An outage delays a commit without bound.

By arithmetic, at 2 ms the sleep meets 0.6% of such runs, for 3 ms at the mean, and a job that reads `$ZUT` all the time loses at most a quarter. Neither cost nor the narrowing itself has been measured.
