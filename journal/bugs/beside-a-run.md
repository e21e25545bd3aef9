# Code and files that a run took no account of

**Found by** reading what runs with no call from the engine, and what passes the barriers, and then comparing programs with awaited calls.

| What was beside the run | What happened | Cure |
|---|---|---|
| A call-out's thread or signal handler, which counted in memory from `gtm_malloc` | Each rewind undid its stores | No runs while there is one |
| A thread that handles its own faults, as Java's do | The run's handler took the fault, and the process died | The same |
| A handler that called `exit` | The process hung, as nothing settled its run | The same |
| A call-out that blocked all signals | A loop that came of a false guess never ended | No runs until they are unblocked |
| A call-out's timer. The engine calls overdue handlers as it cancels another timer, with no signal. | It rang in a refused try, and then again | Its handler is wrapped in a barrier |
| A call-out that locked a page | A later checkpoint couldn't free it, and ended the process | `MADV_DONTNEED_LOCKED` |
| A routine that another process replaced under a lock | 2 of 55 holders of that lock linked the version from the middle of the change | Reading a routine's file dates the run's assumptions, as reading the clock does |

Threads and handlers are looked for only before the first run after a call of foreign code. That takes 66 system calls. Hooking `pthread_create` and `sigaction` in every library would cost nothing, but would miss raw system calls. Giving up runs after any call-out would cost most sites their runs.

Auto-relink learns of a new version by a load from shared memory, which nothing sees, and so a lock's holder ran the old one. In such a process every assumed lock is now dated. That can cost a contended commit one more trip. With it forced on, the hospital's thirty actions took 101 trips, against 91 to 95 in three runs without, on a busy machine.
