# `TSTART` in an unmodified engine

**Problem.** An update after `TSTART` was refused. Larch passed 1 of the 29 transaction tests of the MUMPS validation suite, and VistA could not cancel an appointment. `--ignore-transactions` left 15 of 32 cancellations half done.

## The division of work

The engine already counts levels, restores variables and unwinds the stack, but does nothing for a remote region. So the library keeps the data, the private nodes and a copy of the lock counts at each level, and hooks four entries of the table.

- A conflict sends `TCOMMIT` on to the entry for `TRESTART`. It must be a jump, since those entries take M's place from their return address.
- The engine counts tries apart from `$TRESTART`, and a restart after its fourth is `TRESTMAX` or a crash. So the library lowers that counter first.
- The engine also restarts and rolls back by itself: for a local file, at `ZGOTO`, and as an error unwinds a frame. Rather than find every such place, the library compares the level and the two counters at each reference, long jump and wait.
- A hook runs before the engine's own checks. YottaDB refuses a call-in's `TCOMMIT` of its caller's transaction, and by then Larch had applied it. The depth of the C stack tells the two apart, since M's own calls never change it. We first allowed for `TSTART`'s arguments on that stack, but they lie in room that is always there.
- Reads can be of different instants, where a file's are at least the same within a block. So before a `GVUNDEF`, the reads are checked.
- A transaction with one read is serial without a check. But M may take a lock, or change a local file, on the strength of it, so it is checked all the same.

**Local files.** The engine commits them after Larch, and may then find a conflict. Running the transaction again with the file held would cure that, but stops every process on the machine for a commit or a failover, and a crash would still split it. Now that [scratch globals need no file](scratch-globals.md), changing Larch's nodes in such a transaction is refused.

## Turns

One node that is read and set from 8 machines, 2 ms from the servers. Two undisturbed runs of 5 s each.

| | Commits a second | Longest transaction |
|---|---:|---:|
| Just try again | 363, 372 | 5 s: it never won |
| Claim a turn, which waits for the last one's commit | 139, 141 | 66 ms |
| **Claim a turn, which is handed the last one's logged value** | 385, 387 | 75 ms |

Such a value can be lost with its leader. A commit checks it, and so does a `TROLLBACK`, which restarts if it was wrong.

**Locks undo turns.** At first a claim ended when its session waited for a lock, since the holder may need to write. So a transaction that locked a name which two plain writers kept taking made no five commits in a minute.

| Taking names beforehand | That test | 64 of VistA's cancellations by 16 users, on a busy machine |
|---|---|---|
| None | Starves | 25 s; the longest took 4.6 s |
| From the second try, all that any earlier try took | Passes | Not done after 4 minutes, with leaders being killed. Without early locks that took 94 s. |
| **From the fourth, those of both the last two, given up before any wait** | Passes | 33 s; the longest took 17 s |

Those are single runs. The second way is in "Give an M transaction that has lost its turn, and its locks beforehand". It gathered the names of new records, which every rival was also about to make. Waits timed out, and each that did went on to take names singly and hold up the rest.
It could also close a cycle with names that the program had not asked for. The third costs VistA something, and is kept because only it lets such a fourth try succeed.

Those cancellations still nearly starved: another run had a median of 4.5 s and a worst of 81 s. Each try locks the next record's name, which is new to it. So [a wait now only pauses a claim](turns-and-locks.md), and the names are taken in the turn.

## `TSTART` with no list

It forbids a restart, so a conflict raises `TRESTNOT`. VistA's scheduling was written for a system that has no conflicts, and uses that form. With 16 users at one clinic, 61 of 64 cancellations failed on a local file, and 63 on Larch.
Taken as `TSTART *`, all 64 succeeded, also while 14 leaders were killed.

That is the switch `--restart-all`, and it is off. A restart repeats output, `JOB` and call-outs, and in direct mode it forgets the lines that were typed. To do it only when nothing of the kind has happened needs a full list of the engine's effects, including output that is still in its buffers.
Rewinding a process needs the same list, so the default can change when that exists.

## Checked by hand, beside a local file

| | |
|---|---|
| The validation suite's transaction part | 29 of 29 |
| YDBTest's `imptp`, with four jobs | Its `checkdb` passes |
| 122 other YDBTest routines that use `TSTART` | Run without their harness, 106 gave the same output and data. 10 differ in process ids, random or racing data, or a `TRANS2BIG` on the file, and 5 ran out of time on both. One expects `GVINCRISOLATION`, and Larch ignores `NOISOLATION`. |

Random programs showed three habits of GT.M's that Larch doesn't copy. After `TPLOCK` its next `LOCK` raises `BADLOCKNEST`. A restart from a nested level forgets which locks were old. And a third try often restarts with no rival.
