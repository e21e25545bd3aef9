# One error for Ctrl-C in a wait

**Problem.** The library ended an interrupted wait with `CANCELLED`, and left the engine's event pending. The engine raised that at the first line of the error's trap, which ends the trap. So the routine never unlocked its chart, and since the process lived, no lease did.

| Option | |
|---|---|
| Drop the event, and keep `CANCELLED` | It needs the engine's queue of events and its table's state, and traps that look for `CTRAP` would miss it. |
| Keep the signal from the engine | Only the engine knows what this terminal does with Ctrl-C. |
| **Raise the engine's event in place of Larch's error** | Chosen. It is what a local file does, and the failed request has changed nothing. A lasting cause, such as an expiry, comes again at the next request. |

A lock's wait is refused, as for `MUPIP INTRPT`, and the command then serves the event. So a `$ZTIMEOUT` with a vector now runs it and goes on waiting for the time that is left.
A read or write can't serve that kind, since the engine would start again from the last command that marked a place, and repeat what came between. It raises no second error, so there `CANCELLED` stays. The library learns whether there is a vector at each `SET $ZTIMEOUT`.

A call-out can't jump out of the engine's code for the call. It reports success, and has that code return to the event.

**A wrong guess:** that the engine's function for events could be called from anywhere as a wait calls it. For `$ZTIMEOUT` it moves the frame to its marked place, and an `XECUTE` may have none, so YottaDB failed an assertion. Its other form, for the start of a line, sets that place first.

## A terminal that is lost in `ZWRITE`

`ZWRITE` reads a copy of the pending event, which hides those that would make it run twice. A failed write to a terminal posts its event with no signal, so the copy missed it, and the next write ended the process with status 0 and no trap.
To hook the poster would need one more function found, and no import is called between it and the next look. So the failed `write` itself sets the copy, a moment ahead of the event.
By the source, the only other event with no signal is the warning of low memory, which now waits for the command's end. YottaDB by itself ends the process here.
