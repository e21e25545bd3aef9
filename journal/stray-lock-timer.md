# Two ways in which an M `LOCK` lied

**A stray timer.** A run of the fault rig (seed 94004) showed an M program's `READ` returning early, just after a timed `LOCK` had raised `EXPIRED`. GT.M starts a timer before it asks for the lock, and stops it only on the ordinary way out.
An error jumps past that. The timer later sets the one flag by which every wait times out, and a `LOCK` with no timeout then returns as if granted. Any error in a timed `LOCK` did it, with the library and on the port.
Our tests had checked each error, but never the next wait after it.

| Option | Verdict |
|---|---|
| Answer *refused* and not an error | Wrong. The timeout is never sent, and a `LOCK` without one takes that for a grant. |
| Ignore the flag in the library's next wait | It can't tell whose timer rang, and a `READ` would still be cut short. |
| Tell programs to `HANG` after such an error | No fix for unmodified programs. |
| **The library stops the timer** | Chosen. GT.M exports `gtm_cancel_timer`, but the timer's name is the address of a function in the stripped engine. `gtm-env` learns it: it starts a timer of its own, finds that record by the data that its handler is given, and reads the name that the next `LOCK` puts there. |
| **The port answers the next cancel with an error** | Chosen there, as nothing can reach the timer. It costs one false error if that wait's own time ran out. Telling the two apart by whole seconds would be a guess, and a wrong guess breaks a lock. |

**A count that wraps.** The test for that needed a `LOCK` that fails, so I gave it 1,025 names, and it succeeded. GT.M counts a frame's names in one byte and lets it wrap, and we read only that many. So a `LOCK` of 300 short names held 44.
Our test of long lists had used long names, which fill a frame before the count wraps. The parser now reads to the frame's end, and checks the count's low byte. At exact multiples of 256 GT.M sends a stale length, and I thought that this always failed. A second check showed it succeeding with none or few of the names. The library now looks in GT.M's buffer and refuses (9da6504). The port can't tell such a frame from a short list.
