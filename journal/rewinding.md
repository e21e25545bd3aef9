# Rewinding an unmodified engine

**Problem.** Thirty VistA actions waited for the cluster 2,321 times, or 1,225 with deferred writes. Deferring stops at the next read or lock, and FileMan has one every few lines.

## Permits lost

Without a rewind, a read may pass an unacknowledged write only if nothing can make its answer wrong. We designed that as *permits*: replicated, recallable promises that nobody else writes a subtree, or that nobody else has been promised so. A model checker found no fault in them. These are waits in the recorded actions, with every file's header busy.

| Design | Waits | Its price |
|---|---:|---|
| Deferred writes | 1,225 | A lost write ends the process |
| An owner for each written range | 870 | Nobody can own a shared index |
| Permits | 668 | A dead process delays writers by its lease of 10 s. 6,000 sessions would hold two million permits. |
| Permits, and locks kept on lease | 589 | A dead machine blocks locks that nobody holds |
| Every cached read passes, right or wrong | 458 | It is the floor for all of these: 232 are locks and 178 are misses |
| **Runs, with a rewind** | 67 to 129 | The engine's whole state must go back |

A throwaway showed that a stock GT.M can be rewound: 600 VistA actions matched a local file through 17,577 forced rewinds. It also showed where the risk is, which is state outside the saved memory. [Saving the memory](rewinding-memory.md) has its own entry.

## What may pass

Deferral lists the imports that tell the world something. That won't do here, as `sigaction`, `umask` and `dup` tell nobody and still can't be undone, and `stat` is input. So the list is of pure imports, and an unknown one costs speed and not safety. YottaDB imports about sixty names that GT.M doesn't, and two of them showed up as needless barriers: it makes and deletes a timer for each alarm, and seeds `$RANDOM` from a file.

The barriers are the outermost hooks. We first meant them to be the innermost, so that what the library answers by itself would be none. But its hooks for `fork`, `close` and `kill` act before they pass the call on, and that for `exit` never does.

Reading a routine's object or source passes, and a rewind closes the file. With that, a new VistA process needs no more runs than a warm one.

## The traps

| What went wrong, or would | Cure | Not chosen |
|---|---|---|
| Ctrl-C was lost with its run | No handler runs while there is a checkpoint. The signal is noted, and raised again afterwards. | |
| A rewind from inside `localtime` left libc's lock held | Act on a signal only in the engine's code or M's, or in a `mem` function that the engine called. Else look again in 50 µs. | Polling in each of M's operations, which every program would pay for |
| `$ZTIMEOUT` was lost, or rang though it was undone | A change to the alarm is noted, and made when the run applies. | Setting it and putting it back, as the throwaway did. An alarm from a false path can then already be pending. |
| A call-out that called in to M ran four times | No checkpoint beneath one | |
| A TLS or collation plugin is called with no import | What `dlsym` returns is wrapped in a barrier, unless it is data, an M routine or a pure function of ICU. | No runs once a library is loaded, as with deferral |
| Auto-relink counts a routine's users in shared memory | Those segments are read-only in a run, and the fault is the barrier. | A barrier as the object file is opened. By the source, a `QUIT` or `ZGOTO` can free a routine with no import at all. |
| A last `QUIT` calls nothing | The return address of `gtm_main` is replaced. | |
| A false guess crashes the engine | Faults are caught in a run, on a stack of their own. After a commit the instruction faults again, into the engine's handler. | |
| A false guess takes all memory | The allocator ends the run once the image has doubled and grown by 64 MiB. | |
| Draws of `$RANDOM` that meet conflicts would be made again, and so grow rarer | The seed goes back too. | |
| Times stored under a lock went backwards, in 104 of 313 checks | The run is told before each reading of the clock. | The clock as a barrier, which made 162 runs of 35 |

Each has a planted bug that a test catches. Two of those tests passed at first with the bug in. One left libc's lock held, but each hang was itself rewound by the next deadline. In the other, a count that was raised twice was also lowered twice.

The test of crashes fills the C stack, and on YottaDB it sometimes killed the process. Our allocator has the deepest frames, and a fault inside the library can't be rewound. It now touches the stack 32 KiB ahead before it begins.

## What is left

- With auto-relink, each first link ends a run. A new VistA process made 115 more in its first thirty actions, and none after that. Passing them would mean undoing the engine's counts in shared memory by our own code.
- A local database file switches runs off. Even a load from its segment is input, and protecting gigabytes for each run would cost more than it saves.
- The proof shows that a build rewinds from the barriers that it tries. It can't show that a new version has no state outside its own memory, beyond refusing one with thread-local variables.
