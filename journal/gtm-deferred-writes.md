# Deferring an unmodified M program's writes

[Runs](m-runs.md) have since replaced this mechanism.

**Problem.** FileMan's add awaits 28 writes and lock calls, and a re-index of 200 records awaits 1,400. [The client](deferred-writes.md) can defer them, but an M program calls no barrier.

**Chosen: its output is the barrier** (external synchrony: Nightingale and others, OSDI 2006).

## Blocking, not buffering

That paper buffers output and lets the program run on. Here the call simply blocks until the writes are safe. An M action ends with output and then a `READ`, so there is nothing to run on to,
and buffering would mean imitating terminals, sockets and their errors.

## Which calls

Hooking "the output functions" would miss the next one. So each of the engine's imports is listed as harmless or as a barrier, and a build with an unlisted import defers nothing.
A stub in assembly puts the barrier ahead of each, because some take any number of arguments. Calls that the library answers itself, such as `sendmsg` on its own connection, are intercepted outside the stub.

Three things escape the import table, and each switches deferral off when it appears:

| | How it is seen | The alternative |
|---|---|---|
| Another library's code | `dlopen` of anything that has imports of its own, but for ICU and ours | A barrier before each call-out would keep deferral on. But the TLS plugin writes to sockets too, and a call-out may start threads. |
| A shared database file | At `semget`, an open file that starts with GT.M's label and isn't the private one | Trusting the global directory, which a program can change |
| A C program around the engine | The program is not `mumps` | |

## Private scratch

`^TMP` in a shared file would tell another process of work that is not yet durable. So each process makes its own file at first use, by GT.M's `AUTODB`. A first use takes about 20 ms, and GT.M's header makes it 5 MiB of
shared memory. That is one reason why deferral is off by default. A killed process leaves the file, the segment and a semaphore, so each starting process runs `mupip rundown` on those whose job is gone.
A wrong guess: that MUPIP takes any path. It splits one at spaces, and fails silently.

## What each step gains

Real FileMan, 2 ms apart, on a busy machine, in ms. It is one run of medians of 20, from before locks and batches could go into [escrow](escrow.md), when each took two round trips.

| | Add | Edit | Delete | Re-index 200 |
|---|---:|---:|---:|---:|
| Each write awaited | 156 | 24 | 55 | 5,605 |
| Deferred | 123 | 23 | 45 | 4,577 |
| Deferred, and reads pass | 48 | 16 | 15 | 56 |

Deferral alone gains a fifth, since FileMan reads after nearly every write. A trace of the last row shows that an add then waits in five places: four uncontended locks and its output.
An edit waits in two. No barrier came from GT.M's own housekeeping. [The manual](../docs/figures.md) has today's figures.
