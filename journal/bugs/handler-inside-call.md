# A handler that stays inside a call holds up its client

**Found by** reasoning, in [the fix for waiting threads](cancelled-thread-stops-renewals.md).

**How it shows.** A signal lands while its thread has the client's mutex, and the handler doesn't return. The client's other sessions get no answers and no renewals, so after 10 s they expire. No answer is wrong.

**Test.** `test_a_handler_that_stays_inside_a_call_harms_no_other_session`, an expected failure. Its program raises the signal from inside `clock_gettime`, so it lands in the call on every run.

**Tried.** Holding signals back around the call makes the test pass. But the two system calls took 0.45 µs, beside 0.67 µs for a whole cached read, and the manual promises that a cached read makes none. It was not kept.

**Weighed.** A second thread could renew without the mutex. But every other call would still be stuck, so the sessions would keep locks that nobody could free. Expiry is the better end.

**Fixed** by [keeping cached reads out of the mutex](../client-loop.md#signals), so that the other calls can hold signals back.
