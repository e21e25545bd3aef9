# Running the session inside GT.M

**Problem.** Over GNP, a cached get from GT.M cost 39 µs against 0.12 on a local file, and FileMan ran 15 to 60 times slower even on loopback.
Worse, four wrong answers could not be mended from the far end of a socket: transactions did nothing (eight jobs' 2,000 increments came to 1,910), two machines had the same `$JOB`,
an agent's restart cost a process its locks, and `MUPIP INTRPT` let an untimed `LOCK` through without the lock.

## How to get in

1. *Export `sendmsg`, `recv` and the rest from a preloaded library.* Every program of the shell would load 7 MB of C++, and our own client's socket calls would come back to us.
2. *Preload a 6 KB stub that defines nothing. In GT.M alone it loads the library, which rewrites the engine's import table.* **Chosen.** Only the engine's calls are affected.
   It also gives the full list of what the engine can call, which [deferral](gtm-deferred-writes.md) needs.
3. *Patch GT.M.* Then programs are not unmodified, and sites must build it.

## Lock waits: all before the first reply

The plan was to run the port's translator whole, and imitate `select`, `SIGIO` and the urgent byte. GT.M's source showed why that can't be made safe. Once it has been told *blocked*, it checks its
timer and interrupts before it looks at a reply that it has already read, and it takes a cancelled untimed `LOCK` for granted. But until the *first* reply it ignores both.
So the library never says *blocked*. It waits inside the first request, and watches GT.M's own flag for the timeout.

That removes the port's pauses and its faults, and a contended lock joins the queue at once, where the port first tries with a timeout of 0. Six processes contending with 1 ms timeouts raise `BADSRVRNETMSG` within seconds
on GT.M's own server, and none here. The parser, the replies, the search positions and the lock counts are the port's. Only the waiting is written twice, and here it is about 60 lines against 270.

The price is that a job interrupt waits for the lock. Ctrl-C and `$ZTIMEOUT` can't wait, and an error is the only reply that GT.M doesn't take for a grant, so they raise one.

## Seeing into a stripped engine

`gtm-env` runs an M program that changes `$TLEVEL`, lets a lock time out and takes an interrupt, while a call-out keeps the bytes of the engine's 265 KB of data that follow. One is left for each.
`$JOB` is the one value whose text is the process id, and the program checks that overwriting it works. The offsets are tied to the engine's build id. That takes about 0.5 s.
A table of known builds would be quicker, and would go stale with each package update.

## `$JOB`

| Option | |
|---|---|
| A machine's number times 2^22, plus the process id | `ISPROCALIVE` takes 32 bits, so it allows 511 machines, and containers repeat ids. |
| Random, and claimed at the first reference | A program may have used it by then. Among 60,000 processes, one start in 36,000 would collide. |
| A counter in a global | It would appear in users' extracts, and can't say who is alive. |
| **Random, and held as a lock from the start** | It ends with the session, and trying a shared lock answers `ISPROCALIVE` for any machine. It costs a commit or two at each start, and `mumps` needs the cluster. |

`JOB`'s parent must learn the number. Polling for it loses a child that has already halted, so the child writes it to a pipe. A lock on one byte of a file maps a number to its process id,
since the kernel drops that lock at death and translates the id between namespaces.

## Signals

GT.M blocks `SIGIO` around each send and receive: four system calls a request. Rather than keep a whole signal mask in user space, the library skips just that pair of calls, which is right while
the process has no real GNP connection. So a forked child has no mask to restore.

A wrong guess: that GT.M's handler for `SIGTERM` could run inside a wait. Its exit handler then found the connection busy, printed four errors, and left without closing the session, so its locks stayed for 10 s.
Now the wait ends first, and the handler runs once GT.M's send has returned.

## Speed

On a busy machine, the first version took 1.03 µs a get and 1.24 an `$ORDER`, against 0.13 and 0.11 on a local file. The profile was flat, but each key was checked twice, by the parser and by the session.
Without the first check, and with shared ranges, they took 0.61 and 0.77 at a like load. What remains:

| Share of a cached read | |
|---|---|
| GT.M itself | 20% |
| The binary search and its `memcmp` | 13% |
| The two clocks, for the lease and for pauses | 5% |
| Parsing the request and building the reply | 15% |
| Strings and their allocation, the cursor, the key's check, the mutex and the hooks | The rest, none over 5% |

A table from request bytes to reply bytes would about halve a repeated read. It was not built: FileMan's look-ups and lists were already within 1.3 to 1.7 times a local file's, and it would cost memory in each process.

Four later runs on the busy machine gave a get 0.59, 0.67, 0.90 and 0.95 µs, and an `$ORDER` 0.77, 0.78, 1.14 and 1.19, against 0.17 to 0.23 and 0.11 to 0.22 on a local file. No quiet machine was free.

**A miss.** The goal was a warm chart view within 3 times a local file's. In a tight loop, the clinic's view of 71 reads takes 56 µs at best against 13, and 70 against 22 when cores are shared: 3.2 to 4.2 times.
The port takes 3,033. Sizing each reply's buffer once gained 5%. Compiling the read path again with `-O3` and link-time optimisation gained nothing (56.4 against 55.9), and was dropped.
GT.M's own work is as much as the local file's whole time, so our part would have to fall from 600 to 375 ns a read. The table of replies might do that here, but only because this loop reads the same charts again.

## Shared ranges

**Problem.** Each process kept its own copies, up to 32 MiB, so 500 terminals could hold 16 GiB, with the dictionary in each.

[An earlier entry](shared-memory.md) turned down a shared cache, because readers would race with the agent's allocator, and a frozen reader must hold up nobody. The answer is to let them race.
The agent moves a range into the shared memory when it is first copied, and uses the place again as soon as the range is revoked. A reader checks the generation *after* reading, and everything it does before that is bounded and safe on any bytes.
Without that second check, `SharedCopies.NeverAnswerFromMemoryThatTheAgentIsUsingAgain` fails in 20 ms.

`bench/gtm_processes.py`, with a dictionary of 2 MiB. The first row is the same build with no room in the table, so that each process takes private copies.

| | Copied, 20 processes | Copied, 500 | Private memory, each | First and second pass, ms |
|---|---:|---:|---:|---:|
| Private copies | 81 MiB | 2,032 MiB | 3,420 KiB | 55 to 71, and 45 to 48 |
| Shared | 2.0 MiB | 2.2 MiB | 1,396 KiB | 52 to 57, and 44 to 46 |

So it saves memory and no time.

- *A ring that overwrites the oldest* needs no allocator, but one hot range that is patched again and again would flush the dictionary from every process. So it is best fit.
- *A shared index* would spare a new process its one exchange for each 3 KiB piece. But the fill policy learns from those first reads, and the index would need a lock-free structure. Not built.
- Pages that the arena has touched stay resident, since a sealed file can't be punched. That is bounded by the cache's size.

**Left.** Of each process's private memory, 0.4 MiB is OpenSSL's relocated tables, which come with `net` and which a client never uses.
