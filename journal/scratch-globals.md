# Scratch globals without a local file

**Problem.** `^TMP` and `^UTILITY` were in a file on each machine, and so were their locks. Fourteen VistA routines lock a name there that has no `$JOB`, and mean others to see it. So two clerks on two machines could register one patient at once.
With deferred writes each process had its own file, and then even neighbours could.

The file stood in the way of transactions too. GT.M finds conflicts by block, so two processes' `^TMP($JOB)` restart each other, and it does so in its own commit, after Larch's. In a trial that applied a transfer twice within 8 s.
And a process that has a file's shared memory attached can't be rewound.

**What programs do.** In a trace of thirty VistA actions, 3,815 of 3,816 writes to `^TMP` were under the process's own `$JOB`, and all 231 to `^UTILITY`. Of 332,897 references in its source that name `$J` as a subscript, it is first in 56,763, second in 275,264, third in 848, and later in 22.
Other jobs read `^XUTL("XQ",$J)`, so that stays in Larch.

## Options

| | |
|---|---|
| All of it in Larch | Right, but those 4,046 writes would add a trip each to the actions' 2,321. |
| Keep the file, and send only its locks to Larch | Shared nodes would still differ between machines in silence, and the other two problems stay. |
| **Under the process's own `$JOB` in its memory, and the rest in Larch** | Chosen. |
| The same, but the owner hands its nodes over when asked | Nothing would be hidden. But the owner may sit in a `READ`, or in a transaction, so another thread would have to serve its memory, and each process would need a way to be called. |

## Where the boundary shows

- **Another process names the node.** A `$JOB` has eight digits, and its owner holds a lock on it, so the asker can tell and raises an error. A date such as 20270108 looks the same, and costs two trips the first time. It is refused only if a live job has that very number.
- **A child reads its parent's nodes.** That is common enough to have to work. Sharing only when `JOB` passes `$JOB` as an argument would be a guess, so any `JOB` moves the nodes to Larch for good. In VistA, listeners and TaskMan's manager run `JOB`, and reports don't.
- **A parent reads what its child left.** So a process moves what it has left as it halts. Dropping it would be quicker, and a wrong answer.
- **A walk from above** at first met no other process's private nodes, and raised no error. Signposts have closed that gap.

An earlier process with the same number may have left nodes. A walk steps over those, and a new signpost kills them.

## Signposts

`$ORDER`, `$DATA` and `KILL` from above gave wrong answers in silence. In VistA, `OCXOPURG` and `XQ82`'s walks purged nothing of a live job's, and `XQ82` failed where it named one.

| Option | |
|---|---|
| An error for any reference from above | Every sign-off walks `^TMP`, and 214 lines kill a whole namespace. |
| A lock for each namespace that a process has ever used | One trip in its life, but it shows nodes that have gone, so it too could only raise errors. |
| The walker asks the owners | Free until somebody walks. But each walk would stop every process, and a frozen one would stop the walk. |
| Markers that are written at the next output, with no run | A worker that registers itself and then reads a stop flag could miss the flag, and be missed too. |
| Markers in a global of their own | Each walk reads twice, and dead jobs' markers need a sweeper. |
| **The root's value and one marker child, in place, as a run's net effect** | Chosen. Walks need no code, and the site's own purge clears what a killed process leaves. |

I first meant the marker to replace the root's value. `OCXOPURG` reads other jobs' expiry times there, so the value is shown too. An error for `KILL` of a live job's root would have been simpler, but stops `XQ82` at the first listener.
So the killer, in one transaction, finds the signposts and increments `^%LarchKilled(job)` for each live owner. That global is nearly always empty and cached. The owner could instead read its own signposts, but its neighbours keep changing that range.

All three purges now leave what they leave on a file. The costs, on a busy machine:

| | Before | After |
|---|---:|---:|
| VistA's thirty: commits and claims, medians of 12 | 68 | 61.5, which is noise |
| Their slow reads of scratch globals, in 12 passes | 11 | about 37 |
| 300 calls of `LIST^DIC`, each with output: trips | 0 | 0, but each is a run: 0.37 ms of processor time, where a file takes 0.23 |
| A private read outside a run, ns | 145 | 185 |
| The same and a cached read in turn, ns | 420 | 445 |

A root that is made before one output and killed after it costs two trips. Without runs, so does every root.

Two first versions were too slow. Reading the notice at each private reference took 285 and 850 ns for the last two rows, since it displaced the cache's last range. Asking only whether its range still holds took 875, as that blocked signals, until it got a path with no guard.
And a report that used scratch on each line became a run, which needed a trip to check any read that the agent had answered. Such a read is now made again from the copy that came with it: 7 trips in 3,000 lines. A read that no cache holds still costs such a run a second trip.

A random comparison with a file found that `$ORDER` over namespaces showed one that the process itself had just emptied. So a walk first writes the removals that are owed below it.

## The store

Each node is one allocation, and a B-tree holds the pointers. So undoing keeps the old allocation and copies nothing. A search first tries the place of the last one.
The first version took 1.0 to 1.3 times a file's time for a scattered read. Comparing keys eight bytes at a time, without a call to `memcmp`, and remembering the last private root, brought that to 0.7 to 0.9. `bench/m_transactions.py` measures it.

A file was bounded by its disk. Spilling to Larch would turn a large report into hours of round trips, so beyond 1 GiB a set fails, and the limit can be raised. A kill that frees over 16 MiB gives the memory back to the system.
