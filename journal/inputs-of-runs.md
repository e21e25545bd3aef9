# Files and routines that a run reads

Input must follow the writes before it. Otherwise one process sets `^A` and reads a file, another changes the file and reads `^A`, and each misses the other.

## `READ` of a file

**Problem.** Every `READ` ended the run, so an import took a commit for each node.

The engine reads a file in blocks of 8 KiB, into memory that a rewind restores. Its call for the next block is a barrier anyway. The barrier at the command was only there for timers and interrupts: one that came in the commit would be missed by the wait that follows. A file's `READ` never waits.

**Rule.** An untimed `READ` outside a transaction has no barrier, once the engine has read a regular file for that `$IO`. Any `OPEN` or `CLOSE` forgets those names. A timed `READ` keeps its barrier, since a slow commit would use up its time.

| `imports`, 300 records, 2 ms links, three alternate runs on a quiet machine | Before | After |
|---|---:|---:|
| Records a second | 37.2, 37.7, 37.2 | 2,683, 2,942, 2,550 |
| Trips a record | 9.6 | 0.09 to 0.12 |

That leaves a commit for each block, and 4 to 9 times a file's time. Reading further ahead than the engine does would show a program older bytes than awaited calls would.

**What failed.** I first asked for `$IO` inside the engine's `read`. That takes from the pool of strings into which the engine is reading, and garbled each line.

## Routines

Each first link after a write costs a trip. I found no sound way round that.

| Option | Why not |
|---|---|
| Look at the file again before the commit | It can change between that look and the commit. |
| Look after the commit | The old routine's writes have applied by then. |
| Link earlier, from what the last try or process used | The program gets a version from before its write. |
| A lease on the file | It needs the file's owner, and a rename passes it. |

A shared library is mapped once, so its routines are no input. [The manual](../docs/gtm.md#put-the-routines-in-a-shared-library) says to use one. In `test_only_a_folders_routines_end_runs`, twenty calls and `$TEXT`s end at least twenty runs from a folder, and none from a library.

## A `LOCK`'s timeout is input too

`set ^WANT=1 lock +^X:1` committed its run inside the `LOCK`, whose timeout had begun. After a slow commit it failed, though the holder lets go as soon as it sees `^WANT`. A record of clients found it, and 0.9.0 has it too. Now the command is made again with its whole timeout, once that run has applied. Ending the run before the command would have cost a rewind. The test is `test_nor_does_the_timeout_of_a_lock`.
