# A program that halted at a paused terminal kept its locks

**Found by** the tester of M at terminals.

**How it showed.** A timed `READ` ran out after Ctrl-S, and the program wrote a line and halted. Its chart was still locked 25 s later.

**Cause.** The session was closed after the engine's exit handler, which was blocked in its last flush.

**Fix.** `mumps` frees its locks as it begins to exit, also the shared ones, of which the engine knows nothing. A program that calls in to M may have exit handlers that do so too, so it frees them when the engine asks.

**Tests.** `test_a_program_that_ends_at_a_paused_screen_frees_its_locks`.

**Cost.** [A round trip at each halt.](halting-process-seems-dead.md)
