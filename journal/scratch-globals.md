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
- **A walk from above** doesn't meet other processes' private nodes. This is the one difference that raises no error. A marker in Larch for each private subtree would close it, at a trip for each new subtree and each kill of one, and FileMan kills its own at nearly every call.
  A lock as the marker would be cheaper, but would make a careless `KILL ^TMP("X")` fail whenever anybody else had used that name.

An earlier process with the same number may have left nodes. A walk steps over those, and moving a subtree kills them first.

## The store

Each node is one allocation, and a B-tree holds the pointers. So undoing keeps the old allocation and copies nothing. A search first tries the place of the last one.
The first version took 1.0 to 1.3 times a file's time for a scattered read. Comparing keys eight bytes at a time, without a call to `memcmp`, and remembering the last private root, brought that to 0.7 to 0.9. [The figures](../docs/gtm-scratch.md#speed) have the rest.

A file was bounded by its disk. Spilling to Larch would turn a large report into hours of round trips, so beyond 1 GiB a set fails, and the limit can be raised. A kill that frees over 16 MiB gives the memory back to the system.
