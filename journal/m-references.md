# Taking M's references before they become messages

**Problem.** The library stood in for a GT.CM server inside `sendmsg`. So each read built a frame, parsed it, and did the same for the reply, and took 4.6 to 6 times a local file's time. The frame's 15-bit length held values to 32,767 bytes.

## Where to get in

| | |
|---|---|
| The table through which M code calls the engine | No quicker in a trial (570 ns against 580), and it leaks: `MERGE`, `ZWRITE` and indirect sets call the same functions directly. |
| A rebuilt GT.M, with its empty access method filled in | No probing, but sites would lose their vendor's binary. |
| Patch the entry of `gvcmz_doop`, which makes every remote read and write | Other servers' regions need the original, so its first instructions would have to be moved, which takes a disassembler. |
| **Redirect the calls of that function** | Chosen. There are 9 in GT.M V7.0-005, and 15 in YottaDB r2.06. |

The probe stands in for a server, and takes the stack at a `KILL` and at the opening of a region. The first function that each doesn't share with the other is the one wanted. It then makes each kind of reference, and fails if any reaches the socket.
The same program found everything in both engines. The second function matters because the engine checks a value's length first: the region's limit must be raised between its opening and the first set.

Two more addresses weren't needed. A result gets into the engine's string pool through its own concatenation, with one operand. And an error is raised by letting the original function ask the stand-in, since the engine raises whatever a server sends. So the socket now carries only opening, locks and errors.

## What each step gained

A cached read, in ns, of nodes in order. Medians of three runs of `bench/m_transactions.py` on an idle machine.

| | Get | `$DATA` | `$ORDER` | `$QUERY` |
|---|---:|---:|---:|---:|
| 0.7.0 | 958 | 925 | 1,115 | 1,427 |
| No frames, key buffers that are used again, and a cheaper hook | 738 | 744 | 891 | 1,100 |
| And a short cut in the cache | 447 | 357 | 447 | 629 |
| A local file | 207 | 164 | 184 | 286 |

The profile of Larch's own part was flat: a search of the ranges, a search of the nodes, a check of the key, and three or four allocations for a cursor and its span. The short cut tries the last range and the last node first, and needs no cursor. A key that is the start of a stored one needs no check.
It leaves reverse walks, and reads that cross a range's end, to the general path. Scattered reads are now within 1.2 times a file's.

The hook on the mark that begins most commands saved 18 registers, and took 4% of that profile. It is a plain stub now. It had slowed every program, and `^TMP` on a local file by a fifth.

What remains is two clocks, for the lease and for pauses, a mutex, and the copies of the answer.

**A wrong guess.** The first benchmark kept its 20,000 nodes in a variable too. The engine's string collector then added about 150 ns to each get, on both sides, which flattered the ratio.
