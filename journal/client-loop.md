# The client's loop runs none of the program's code

**Problem.** One thread renewed leases and ran callbacks, under a mutex that every caller took. Three known issues came of that.
A wait in a `larch_notify` function had to fail while its call went on, so a walk ended `LARCH_OK` with 273 of 300 nodes, and a lock stayed held.
A signal's handler that stayed while its thread had the mutex let every session of the client expire. And an exit of over 5 s ran callbacks on destroyed statics.

## Callbacks

Results now go to a queue, and a second thread runs the callbacks. To the loop it is one more caller, so a callback may block, and the checks against that are gone.
The thread starts at the first callback. M and Python have none: asyncio's notice is our own code, so the loop still runs it, and saves the wake-up.
That wake-up is the price for a chain of C callbacks. `AsyncClient` is unchanged, since its loop is the program's own.

## Signals

| Option | Verdict |
|---|---|
| Hold signals back in every call | [Tried before](bugs/handler-inside-call.md): two system calls cost more than a cached read |
| Renew from a thread that needs no mutex | All calls are still stuck, so nobody can free the locks that it keeps alive |
| A mutex for each session, which the loop only tries | No system call anywhere. But messages need an inbox for each session, and scheduling, timers and waking must all be free of locks. Not built |
| **Hold signals back under the mutex, and keep cached reads out of it** | Chosen |

A session publishes one word: its lease's end, or the past while any call is ahead of a read. The copies have a mutex of their own, for which nobody waits over 2 ms, and then not at all until it is free again.
So a reader that is stuck there costs its process the cache, and nothing else. A waiter sleeps on a semaphore, since a condition variable takes its mutex back with signals let through.

A C program against one cluster, with the library of before and after in turn. Each is the least of 63 rounds, in µs, since the machine was busy (load 40 on 32 cores).

| | Before | After |
|---|---:|---:|
| A cached read | 0.21 | 0.21 |
| A deferred set | 0.67 | 1.09 |
| A covered lock and its unlock | 0.43 | 1.46 |
| An awaited call that the client refuses: its own whole cost, with the reading of a failure | 5.1 | 6.1 |
| Opening a client and a session, and closing them | 1,800 | 1,690 |
| An awaited set | 272 | 354 |
| A set in a chain of `larch_notify` functions | 396 | 542 |

The last three rows are mostly noise: an earlier run gave 321 and 247 for the awaited set. Each taking of the mutex costs 0.5 µs more. A blocking C++ call takes it once, and held signals back already.
A call through a ticket takes it once more. The third option would win that back. So would telling the client that GT.M's handlers are postponed anyway, but a VistA action would gain about 30 µs.

**Left.** A handler that interrupts `malloc` and stays keeps that arena's lock, and the loop frees what callers allocated. No library can mend that but by an allocator of its own.

## Exits

[No rule that holds callbacks back](bugs/k27-callbacks-on-destroyed-statics.md) can be right. Held for a while, they meet destroyed statics. Held for ever, they hang a destructor that waits for one, while its session keeps its locks.
So they now run *before* the first static is destroyed: for a second with their answers, and then with `outcome_unknown`. Whatever a destructor asks for afterwards runs as ever, from any thread, which is what an earlier try at this lacked.

The risk is a callback that uses `main`'s variables, which the manual forbade but seldom punished. Sessions that were such variables have been let go by then, so their callbacks never run.
An endless chain of callbacks delays an exit by a second, and a backlog by as long as it takes.
