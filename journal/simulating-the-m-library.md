# Simulating the M library

**Problem.** Only 15 of 804 bugs were found by the simulator, and it ran none of `gtm/library`. A 300-line imitation
drove `Run`, with no transactions, output, errors or signals. It also let a run go on past a reading of the clock, which
the library had stopped doing. So its contended adds still made thousands a second when the real ones fell from 1,132 to
88, and no test noticed.

## How the logic reaches its engine

The logic uses about 80 functions of the engine, the kernel and the blocking client. Most were already declared in
headers of their own.

| Option | Why not |
|---|---|
| A virtual `Host`, as the server has | An adapter for each function, about 250 lines by estimate, and an indirect call for each in every reference. Not built. |
| Run the hooks too, on a made-up engine image | They keep their state in globals, since there is one engine to a process. A simulation has dozens. |
| **The linker binds those headers** | Chosen. The hooks move to two files, and nine functions with system calls to `host.cpp`. New use of the engine fails to link in the simulator, which keeps the line drawn. |

The blocking client has threads, and the simulator links it for other uses. So a header that is read first declares a
`Session`, `Ticket` and `BootClock` in `larch::gtm`, which hide the real ones. They sit on the shipped client core.

## Rewinding a C++ function

Copying the stack, as the real rewind does, would free a program's strings twice. Programs as data would have needed an
interpreter, and every story rewritten in it. Instead a rewind throws, and the program is called anew and told the same
answers up to the checkpoint. `Runs::after_rewind` is all that the call with the checkpoint has left to do. Waits need a
stack of their own, so each process is a fiber.

## What it found

No loss or wrong answer, in 14,500 seeds. Four of those seeds stalled for over 20 s, and each had a long turn whose own
holder was kept waiting by the writes that waited for it.

- Those writes can fill the gate. The holder's commit was then refused, and with stewards was never even announced. A
  holder now has as much room again.
- They also counted as unapplied large writes. With default limits, two of 1 MB shut out any commit over 8 KB until its
  turn had ended. They no longer count for the holder.
- The turns were long because a try's waits for locks counted as its work, though such a wait ends any turn. They are
  now left out.

With those fixes, none of 9,000 seeds had such a stall.

Wrong guesses: I took the second for a fault of escrow, since all three of its seeds stuck on a deposit. And I asserted
that a session holds each name that M unlocks. It failed within 40 seeds, rightly: a run whose first call is an unlock
may give up its wait in an outage, and make that call again after it has applied.

Each of ten planted bugs in the library is caught within 50 seeds. Stories of the clock under assumed locks now read
it in a transaction, since only there does the real library let a run go on.

## Counting waits

The actions are those of `bench/hospital`, rewritten in C++ with a smaller dictionary. Five seeds gave the same counts,
so CI runs one.

| | Simulated | Measured on 0.9.0 |
|---|---|---|
| The thirty actions | 113 waits | 221 trips, which include computing and cold reads |
| 32 users add to one file | 4.0 waits each, and 99 a second | 88 a second |
| 32 users queue tasks, and stamp before the lock | 2.0 waits each, and 3,300 a second | |

Waits alone would have missed most of that slowdown, since what grew was the time for which each add holds the header.
So the crowds' tests also bound the simulated time between two adds.

## Cost

`src` grew by 168 lines, with the assertions and planted bugs. Callgrind counted the library's instructions in one
process for three rounds of the thirty actions. It is so slow that deadlines cut runs, and each run adds about 93,000.

| | Runs | Instructions, in millions |
|---|---|---|
| Before | 600, 846 | 334.19, 357.61 |
| After | 600, 663, 690 | 334.22, 340.05, 341.73 |

To run under it, the heap's reservation was cut to 4 GiB in both, with `--smc-check=all`.
