# Many short callbacks in a row expired every session of their client

**Found by** the tester of the fixes to `AsyncClient`. With no fault, 1,000 submitted reads whose callbacks took 15 ms each cost an idle session its lock. So did 250 of 50 ms on an `AsyncClient`.

**Cause.** Pings leave only between the loop's turns, and nothing bounded a turn by time.

**Fix.** No callback starts more than 50 ms into a turn (`kLongestTurn`). The rest run in the next, in the same order. That holds for the client's thread, for a session's answers and barriers, across sessions, and for calls that are given up or dropped.
It costs a reading of the clock for each answer. One callback that outlasts a lease still loses it.

**Not chosen.** A ping between two callbacks of one turn would wait for the turn's flush, and nothing would read its answer or redial.

**Tests.** `ShortCallbacks.*` and `BlockingClient.PingsGoOutBetweenCallbacks`. `Callbacks.AnotherSessionsSlowCallbackCountsAgainstTheLeaseToo` now polls until nothing is due, as its second session runs a turn later.
