# What an M process computes

**Problem.** The thirty actions took about three times the processor time that they take on a file. The goal was 1.5, and **it was missed**. So was the re-index's goal of three times a file's time.

**Method.** One process repeats the thirty, 2 ms from its servers. The machine has no counters of instructions and was busy, so the profile's samples are in per cent of those in GT.M's own code. A file's are 108 in all. Each column is one run.

| | At first | With the clock's deadline and the memo | And flat reads |
|---|---:|---:|---:|
| All | 303 | 213 to 216 | 202 |
| Spinning | 53 | 3 to 11 | 2 |
| The rest of each wait | 16 | 7 to 13 | 13 |
| Searching copies | 21 | 12 | 11 |
| Noting reads | 13 | 7 | 6 |
| The memo | | 4 | 4 |
| Building commits | 9 | 7 | 7 |
| Checkpoints | 11 | 6 | 7 |

Spinning depends on how idle the machine is. On a quiet one, in three alternate runs, the thread's median pass took 149, 168 and 181 ms before the memo. With it and flat reads it took 149, 131 and 164 ms, and on a file 59 to 65. That is **2.4 times** a file's, with spinning.

| Change | Its own gain |
|---|---|
| The clock's deadline | Fewer runs, and so fewer waits and checkpoints |
| **A memo** answers a try's repeated read, until it writes in that global. It is off inside `TSTART`, so no rollback bears on it. | Searching and noting fell from 34 to 19, and it costs 4. |
| Flat reads: the bounds of all that a try has read are in one string (4bb78841, reverted) | About 7, in noting and in `malloc`. But a cold read of a 3 MB dictionary then grew the heap by up to 2.1 MB, where it had by 0.7, which a test forbids. This page's last figures were taken with it. |
| A `new` that keeps small freed blocks (08786714, reverted) | None. `malloc` fell by 10, and its callers rose by as much. |
| Each search of the writes starts where the last ended (5839d1fc, reverted) | About 1 here, and 2% of the re-index's computing |

I had guessed that allocation was dear. It is the missed cache lines, which any allocator has.

A memo's repeat counts as a second read, so a run that has read only one node still checks it at its end. The planted bug is `memo_outlives_write`.

**What is left** is flat: no part is over 13. A pass still asks the agent about 190 times, mostly for guesses, which shared memory could answer. Reads of a copy that has long been quiet could be noted as that whole copy, which would save at most 11 and bring false conflicts.

## A cold process

The slowest saves on 300 machines computed for 32 ms, so we looked for a cost of first touches. Twenty processes each did fifteen actions three times, through a warm agent, with their routines in a shared library. The machine was busy, and this is one run.

| For the fifteen | A file: first, third time | Larch |
|---|---:|---:|
| The main thread, ms | 58, 49 | 111, 100 |
| Page faults | 358, 72 | 1,166, 463 |

So a process's first time costs 11 ms more for all fifteen, and a file's 9. **There is no cold cost to remove.** The slowest saves are simply the largest, and most are made twice: they lose 0.8 tries.

These are shares of the third time's samples outside the kernel, with their callees. GT.M's own code has 45%.

| Reads | Of which: searching copies; noting; the memo; asking the agent | Ending runs | The client's thread | Writes | Locks | Checkpoints |
|---:|---:|---:|---:|---:|---:|---:|
| 20 | 5.9; 3.0; 2.6; 2.6 | 5.9 | 4.1 | 2.9 | 2.5 | 2.5 |

No function of ours has over 1.1% to itself, so we changed nothing. If reads were free, an action would still take 1.6 times as long as on a file.

**"The rest"** in the hospital's breakdown is what neither the kernel's count of computing nor the run log has. That is mostly the wait for a processor, outside the logged waits. On a quiet machine with 32 cores it was -9 ms for the slowest saves, since a process computes while it spins. On a busy one it was 20. So the 22 ms on machines of one core is probably the agent and the benchmark taking their turns on that core. We did not measure it there.

## The re-index

| 300 records, three alternate runs on a quiet machine | Before the memo | After |
|---|---:|---:|
| Records a second | 5,432, 4,616, 5,035 | 4,677, 6,537, 6,512 |

The best is 5 times a file's time, and the ranges overlap. The process computes about 2.2 times as long as on a file, a third of it in the three maps of its writes. Then it waits for a commit of 3,072 updates, half of them kills. Each kill costs a seek in a warmer and another in the store's writer. So three times needs a run to compute while the last one commits, which takes a second checkpoint, or else cheaper kills.

A run could leave out a kill and a set that change nothing. But it would have to read the index first, and blind writes would then meet conflicts.
