# Scratch globals without a local file

Private nodes [have been removed](#private-nodes-removed). The sections before that one tell of them as they were in 0.8.0.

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

An earlier process with the same number may have left nodes. The new one sees them, as it would on a file.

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
So at first the killer, in one transaction, found the signposts and incremented a *notice*, `^%LarchKilled(job)`, for each live owner. The figures in this section are of that version.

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

## Any client's changes

Only M left notices. After a kill from Python, the owner went on with nodes that had no marker, and at `HALT` it dropped them all, with those that it had added since. It never saw another client's sets either, and its next signpost killed them. Nothing purged a dead owner's notice.

| Option | |
|---|---|
| Every client leaves notices | Only M knows which globals are scratch, and each kill anywhere would first search its subtree. |
| The servers leave them, or refuse the write | The applier would read for every key that has a number of eight digits. And escrow has answered some writes before they apply. |
| No private nodes, now that runs write only their net effect | The simplest. But a run ends at 3,072 updates or 50 ms, so each large report would go through the log. |
| The owner reads only the roots that it has shown | It misses a result that another client leaves under an empty root. |
| **The owner reads every root that it uses, from the cache** | Chosen, and the only one built. |

A run or a transaction looks once at each root, and that is one of its reads. Outside those, each reference checks that the cached copy still holds.
If the marker has gone, so do the private descendants. A new value is adopted. Any other descendant moves the root to Larch until it is emptied, and there Larch's nodes win, since each private change followed a look.

I had thought that neighbours' signposts would keep recalling that range. They would if the agent fetched `^TMP("LIST")` as a record. For such a *glance* it fetches only the root, and then two machines' jobs send each other no recall.

| Counted from `LARCH_RUN_LOG`, in one run each, 2 ms away on a busy machine | Notices | Looks |
|---|---:|---:|
| The hospital's thirty: commits and claims | 528 | 524 |
| Its reads of over 1 ms | 523 | 470 |
| VistA's thirty, three times by each of four users: commits and claims | 509 | 501 |
| Their reads of over 1 ms, of scratch globals | 31 | 502 |
| The same, of other globals | 2,989 | 3,220 |

A second run of VistA with looks gave 464, 438 and 2,464. Both matched a file in every answer and node.

**The price is a trip at a process's first use of each root,** unless [a run guesses it](#guessing-that-a-root-is-empty), and one of its agent's 61,440 ranges. VistA's thirty use about 70 roots, so a thousand such processes on one agent evict each other's.
Beyond 256 new roots in quick succession, a process reads them as any other nodes, and gets many with one fetch.
A private read outside a run takes about 240 ns on a busy machine. A root whose own value is nearly 1 MiB fits no fetch, so there it takes a trip. `HALT` moves half as many nodes a trip, since each now has a condition.

Three more wrong answers went with it:

- **`$QUERY` gave the marker's name.** An error would stop most walks of a job's own root, which end by stepping into the next job's. So the marker's value now names the first descendant. A loop that removes its first node between outputs pays a trip for each.
  Naming the last one too would cost every report a trip a line, so a reverse `$QUERY` raises the error.
- **A machine with no right to write hid its roots.** No lock can show those to a walk, so the set is refused.
- **A transaction that used a local file wrote its signposts after the engine's commit.** Nothing makes those two one, so it now fails as it does for any node of Larch's.

**Left.** A client that is not M finds a private descendant absent, and its kill of one changes nothing that the owner could see. Closing that needs the servers' refusal above, and the same test in every cache.

## Guessing that a root is empty

Looks more than doubled the waits of a new VistA process on a warm agent. They came back in old processes too, probably because a walk of `^TMP` puts one wide range in place of the roots' own, and another machine's next signpost recalls that. One process at a time showed no cost at all, since nothing recalled its wide range.

| Option | |
|---|---|
| One range for a whole namespace | Every signpost in it would recall it from every agent. |
| Neighbouring `$JOB`s for each machine, under one range | Numbers would be reused far sooner, and each signpost would revoke the neighbours' copies. |
| Guess in every run, and take no range | A run that only reads would need a trip each time, and every commit would carry the guesses. |
| **Guess if an unused root isn't cached, while the agent fetches it** | Chosen, and the only one built. |

The guess is that `$DATA` gives 0, and the commit checks it like any other. A wrong one costs a rewind.

These are the waits of one user's thirty actions: commits, claims, and reads of 10 ms or more, from `LARCH_RUN_LOG`. Four users on four agents took turns, 10 ms from the servers, on a busy machine. Each process did the actions twice, and signed off only the second time. Each figure is the mean of four processes.

| | Cold agent | New process | Its second time | Of those two, looks |
|---|---:|---:|---:|---:|
| Notices | 466 | 54, 51 | 43, 46 | 0 |
| Looks | 519 | 120, 140 | 51, 84 | 2 to 70 |
| Guesses, where only a root's first look may begin a run | 499 | 60, 60 | 59, 60 | 9 to 17 |
| And the agent fetches just the root for a guess | 458 | 58, 56 | 52, 56 | 9 to 13 |
| **And any look may begin a run, and always fetches** | 449 | 53, 47 | 44, 48 | 0 to 3 |

The first row is an older build, which differs in other ways too. I also tried guessing for the set of a new root's value, which needs no look. That made it wait in an outage, so it is blind again.

**Left.** Each root still takes a range. One that has nodes is never guessed, so it costs a trip whenever its range has gone. So does one whose first use sets its value, at its next use. Without runs, so does each new root, and each removal of a root's first node.

## The store

Each node is one allocation, and a B-tree holds the pointers. So undoing keeps the old allocation and copies nothing. A search first tries the place of the last one.
The first version took 1.0 to 1.3 times a file's time for a scattered read. Comparing keys eight bytes at a time, without a call to `memcmp`, and remembering the last private root, brought that to 0.7 to 0.9. `bench/m_transactions.py` measures it.

A file was bounded by its disk. Spilling to Larch would turn a large report into hours of round trips, so beyond 1 GiB a set fails, and the limit can be raised. A kill that frees over 16 MiB gives the memory back to the system.

## Private nodes removed

Their last commit is 1d8d19b7. A node with two homes caused thirteen bugs: lost nodes, torn merges, a half-applied transaction, and loops that kept charts locked. Some could have been mended, but not that memory dies with its process. So every node is now in Larch, as it was with `--no-local`.

A design review measured 0.8.0 both ways, 2 ms from the servers. These are medians of alternate runs on an overloaded machine, where a cost of 20% could hide. Real VistA wasn't measured, nor `--no-runs`, where each scratch set takes a trip.

| | Private | In Larch |
|---|---:|---:|
| The hospital's thirty actions, ms (four runs) | 669 | 676 |
| 100,000 scratch sets, s (three runs) | 0.21 | 1.3 |
| 1,000 lines of output, each after a scratch set, s | 0.013 | 5.1 |

Scratch nodes now also fill the feed and the archive, and count towards `TRANS2BIG`.

`gtm-env` still takes `--local`, `--no-local` and `--local-mib`, unlisted, and they do nothing. A refusal would fail every login of a site whose script has one.

Jobs of 0.8.0 keep writing markers during an upgrade, and killed ones left theirs. `Markers` makes what they stand for an error. It looks in every global, since each site chose its own list, and a saved list was itself a bug.
That costs one more read below any other number of eight digits among the first three subscripts, except for a set, or a get that finds a value. It spares the process's own `$JOB`, where an old marker has one chance in 90 million.

0.10.0 runs beside no job of 0.8.0, so it looks for no marker, and takes no `%LarchShares`. A marker that a killed job left is an ordinary node, and what it stood for died with that job. The search had caused five bugs of its own.
